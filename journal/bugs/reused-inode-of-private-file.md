# An old descriptor reached another user's new file

guards/01, found by the independent test of permissions. A create reused the hidden inode of a deleted or suspended file, so its old descriptors read and overwrote a new 0600 file.

**Cause.** Handles follow the inode, and no permission is checked at an advance or a save.

**Fix.** A new inode would split the lock. So the inode stays, and a create with `O_EXCL`, another owner or a narrower mode sets `Stat.CreationRevision`.
A handle never advances to a revision with another value than it had at its open, and its saves become conflict copies.

**Cost.** One more number in each `Stat`. The time was not measured.

**Test.** `TestOldDescriptorDoesNotReachPrivateFileAtItsName`.
