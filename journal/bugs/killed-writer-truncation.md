# A killed writer emptied the file at the next unmount

- **Case:** mount/16. **Found by** the independent test of the mount.
- **Symptom:** `program > report` was killed after `ftruncate`. The file stayed intact until the lease of the host ended.
- **Cause:** the close by the shell had stored a provisional truncation. A killed writer without written bytes sent nothing that would clear it.
- **Fix:** the mount sends a save with `Withdraw`. The handle keeps its draft, so that a process that shares it cannot write over the old content.
- **Cost:** one command for each such kill.
- **Tests:** `TestUnmountDoesNotPublishTheTruncationOfKilledWriter`.
