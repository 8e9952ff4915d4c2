# A PUT on a hard link took the lock from the name

locks/15, found by the independent test of locks. After a PUT on a locked file with a second name, another host got the lock, and the holder's edit overwrote the second name.

**Cause.** The written name always got the new inode, and locks and handles followed the old one.

**Fix.** The locks of the old inode stay in force on the separated name until that inode has none (`link_locks.go`). A blocking request polls for that.
A lookup of another link no longer changes the name that a host's handles use.

**Failed attempt.** eb411bf left the inode with the written name if that was locked. The independent check of the request record showed that handles of the other
names then read and overwrote the PUT (record/01), lost their locks (record/02), or had a save discarded (record/08). A host has one name for all its handles of an inode.

**Still open.** A descriptor that was opened through the separated name belongs to the other names. Its saves go there, and its later locks do not cover the
separated name. `TestKnownBugOldDescriptorOfSeparatedNameLocksTheOtherName` shows that.

**Cost.** One more read of the entry for each lock request. The time was not measured.

**Tests.** `TestPutOnHardLinkLeavesTheLockWithItsName`, `TestPutOnLockedHardLinkDuringExportOfTheOtherName`, and those of `test/separated_link_test.go`.
