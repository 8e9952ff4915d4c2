# A PUT on a hard link took the lock from the name

locks/15, found by the independent test of locks. After a PUT on a locked file with a second name, another host got the lock, and the holder's edit overwrote the second name.

**Cause.** The written name always got the new inode, and locks and handles followed the old one.

**Fix.** The locks of the old inode stay in force on the separated name until that inode has none (`link_locks.go`). A blocking request polls for that.
A lookup of another link no longer changes the name that a host's handles use.

**Failed attempt.** eb411bf left the inode with the written name if that was locked. The independent check of the request record showed that handles of the other
names then read and overwrote the PUT (record/01), lost their locks (record/02), or had a save discarded (record/08). A host has one name for all its handles of an inode.

**Old descriptors.** One that was opened through the separated name belongs to the other names, so its later locks would not cover its own.
The inode counts its separations. If that count has changed at a grant, the mount looks up the opened name, and undoes the lock with `EIO` unless that still has the inode.

**After the last name is removed** (ledger/01, found by the independent check of a ledger's requests), the grant had no count, so the old descriptor got a lock that excluded nobody.
The forwarding record and a hidden entry now supply it. Once that record has expired, every descriptor of such a file gets `EIO`.

**A second separation** (ledger/02, same finder) freed the name, because only the locks of its last inode were kept. An entry now lists each earlier inode that still has locks.

**Cost.** One more read of the entry for each lock request. The time was not measured. After a separation, a descriptor whose own name was renamed or removed also gets `EIO`.

**Tests.** `TestPutOnHardLinkLeavesTheLockWithItsName`, `TestPutOnLockedHardLinkDuringExportOfTheOtherName`, and those of `test/locks/hard_links_test.go`.
