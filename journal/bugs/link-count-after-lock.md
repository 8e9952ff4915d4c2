# fstat after a lock showed a link for a removed lock file

- **Case:** locks/01. **Found by** the independent test of the locks.
- **Symptom:** 30% of the critical sections of the usual protocol for a removable lock file overlapped.
- **Cause:** the mount ignored that the grant was for an inode without a name, and the kernel answered from its attribute cache.
- **Fix:** the grant marks the file as unlinked, and expires the kernel's attributes of all its nodes.
- **Cost:** one notification for each node of the file at a grant, and one GETATTR at the next use.
- **Tests:** `TestFstatAfterLockShowsThatTheLockFileWasRemoved`.
