# An expired holder wrote through another user's mount of its host

- **Found by:** a review of the limits in [the journal of the registry](fencing-across-mounts.md).
- **Cause:** each user had a private directory of registries, so a process that had lost a lock on root's mount could write through its own user's, and the reverse.
- **Fix:** root's registries are readable, and a user's mount reads them. Root's mount reads those in `/run/user/*/duplexfs-locks`.
  It does not trust them: it uses `pread` instead of a mapping, follows no symlink, reads at most 256 files and 65,536 holders of each, and applies one only to the processes of its owner.
- **Rejected:** one directory that all users can write, in which any user could fence or stall all others. To refuse the second mount, which would break hosts that work today.
- **Remainder:** two users other than root share nothing, and root does not find a registry outside `/run/user`. Searching `/tmp` every 10 s was not tried, because that directory has no bound.
  A mount finds another user's later mount only after up to 10 s, which is the default lease.
- **Cost:** one listing of those directories every 10 s. While such a mount exists, each change makes two `pread` calls for it, and root's mount reads the caller's `/proc/PID/status`. Not measured.

## Two users other than root, or another runtime directory

- **Fix:** the mount of each user other than root keeps a copy of its registry in `/dev/shm/duplexfs-locks-UID`, which all other mounts read under the rules above, in place of `/run/user`.
  A directory counts only if it belongs to that user. The copy has a shared lock, so it never seems to have ended during a takeover.
- **Rejected:** to move the registry there. Mounts of the previous release would not find it, nor would those with another `/dev/shm`.
- **Open:** a process that locks on the mount of another user than root or its own is fenced only on that user's mounts. Any other mount would have to let one user fence another's processes.
  Such a mount needs `CAP_SYS_PTRACE` and `user_allow_other`.
- **Cost:** a second store to shared memory for each lock on such a mount. Any user can see which processes have locks, as in `/proc/locks`.
- **Tests:** `TestHolderIsFencedOnTheMountsOfOtherUsers`, `TestKnownBugHolderOnTheMountOfAnotherUserIsNotFencedOnItsOwn`.
