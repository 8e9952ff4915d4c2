# Two hosts locked one name through two inodes

locks/06 and locks/16, found by the independent test of locks. After an object delete, or the death of the host that had created a lock file with
`O_EXCL`, an old descriptor and a new opener both got the exclusive lock.

**Cause.** A hidden entry kept the inode with its name only while a lock existed, and a lock on an inode without a name was always granted.

**Fix.** Where no entry is left, the grant has `IsNameLost`, and the mount undoes it and returns `EIO`. A file that a program has unlinked stays lockable:
the mount remembers that from its periodic trace, because forwarding records expire.

**Failed attempt.** f92d69b also kept every once-locked entry hidden for a day, so that the lock could succeed. The independent check of the request record
(record/09, 10) and the second independent test of the mount (calls/04, 05, 06, 09) showed the effects on a new file with that name. It had the deleted file's
permissions, old descriptors reached it or locked it while reading the deleted bytes, and its host did not treat it as never saved. That retention is removed.

An inode is still reused while it is locked. For that case, the lock of a handle that cannot reach the new content fails, and the mount compares with
`createdRevision` instead of 0. An import with narrower permissions excludes older handles, as a create does.

**Cost.** A program that locks an old descriptor after such a removal gets `EIO`, and must open the file again.

**Tests.** `TestLockOfOldDescriptorFailsAfterExclusiveCreatorDies`, `TestLockOfOldDescriptorFailsAfterObjectDelete`, `TestOldDescriptorDoesNotReachPrivateFileAtItsName`,
and those of `test/contract/reused_names_test.go`.
