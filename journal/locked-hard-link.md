# A PUT on a hard link took the lock from the name

locks/15, found by the independent test of locks. After a PUT on a locked file with a second name, another host got the lock, and the holder's edit overwrote the second name.

**Cause.** The written name always got the new inode, and locks and handles followed the old one.

**Fix.** If the file is or was locked through the written name, the other names get the new inode. Their open handles then save conflict copies. A lookup
of another link no longer changes the name that a host's handles use.

**Still open.** One inode has one set of locks, so a file that is locked through two names keeps them with the name of the latest request. A host also has one
name for all its handles of an inode, which an open of another link changes. `TestKnownPutOnFileThatIsLockedThroughTwoNames` shows the first.

**Cost.** Not measured.

**Tests.** `TestPutOnHardLinkLeavesTheLockWithItsName`, `TestPutOnLockedHardLinkDuringExportOfTheOtherName`.
