# Under a lock file, the position after an append was that of the old size

- **Found by** an independent tester (a model), as a lead. The test confirmed it.
- **Symptom:** the record was at the end of the file, but `lseek(fd, 0, SEEK_CUR)` pointed into another host's records.
- **Cause:** the kernel computes that position from its own size before it sends the write, which then advances the handle.
- **Fix:** an exclusive lock on a whole file raises the kernel's size for each `O_APPEND` descriptor of its process.
- **Rejected:** doing so at every lock. SQLite takes several for each transaction, and many of its programs have a log open. `EINTR` for such a write is not repeated by C's stdio.
- **Cost:** one more round trip for such a lock, if its process has an `O_APPEND` descriptor of another file.
- **Open** under a shared or partial lock. [An attempt](kernel-size-after-lock.md#the-first-use-at-the-old-end-under-a-lock-on-another-file) measured that cost.
- **Tests:** `TestPositionAfterAnAppendUnderALockFileIsTheEndOfTheRecord`, `TestKnownBugPositionAfterAnAppendIsTooLowUnderAPartialLockOnAnotherFile`.
