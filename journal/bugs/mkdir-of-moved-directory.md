# `mkdir` of a directory that another host had moved returned `ESTALE`

- **Case:** known/01 (K9). **Found by** the independent test of the mount.
- **Symptom:** beside renames between directories, `mkdir` of the new path of a directory in use returned `ESTALE` instead of `EEXIST`: 10 of 1,643 calls, and up to 9% in the finder's runs.
- **Cause:** the [mount's repair of a failed move](moved-open-directory.md) relies on the kernel's retry, and `mkdir`, `mknod`, `symlink` and `link` have none for their new name.
  The wait for a gap also counted a delayed thread as idle just after its release.
- **Fix:** the lookup returns `EEXIST` itself if the caller's kernel stack shows that it is for that new name, so no entry has to move. The release of a delayed thread now ends the gap.
- **Insufficient alone:** the second change gave 0 of 1,497 beside a loop of renames. Beside new processes that rename, `ESTALE` still showed in 5 of 5 runs.
- **Limits:** the stack needs a mount that runs as root, and a kernel with those symbols. Other mounts have only the second change.
- **Cost:** one read of `/proc/TID/stack` for each lookup of a moved directory. Such a lookup can wait 20 ms longer if it closely follows another.
- **Tests:** `TestCreateAtAMovedDirectoryReturnsEEXISTDuringRenames`, `TestReleaseOfADelayedThreadEndsTheRenameGap`.
