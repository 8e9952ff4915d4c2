# Two hosts locked one name through two inodes

locks/06 and locks/16, found by the independent test of locks. After an object delete, or the death of the host that had created a lock file with
`O_EXCL`, an old descriptor and a new opener both got the exclusive lock.

**Cause.** A hidden entry kept the inode with its name only while a lock existed, and a lock on an inode without a name was always granted.

**Fix.** The first lock request sets `Entry.WasLocked`, and such an entry stays hidden for a day. Where no entry is left, the grant has `IsNameLost`, and the mount
undoes it and returns `EIO`. A file that a program has unlinked stays lockable: the mount remembers that from its periodic trace, because forwarding records expire.

**Failed attempt.** The first version queued no check of the directory when the last lock of a retained entry ended. The engine's random schedules showed
an empty directory that stayed on the mount.

**Cost.** One more write of the entry at a file's first lock, and one hidden entry per deleted lock file. The time was not measured.

**Tests.** `TestLockStaysWithExclusiveNameAfterItsCreatorDies`, `TestLockOfOldDescriptorAfterObjectDeleteIsExclusiveOrFails`.
