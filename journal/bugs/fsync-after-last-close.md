# An fsync succeeded although the save of a closed handle had not

- **Case:** outages/06. **Found by** the independent test of outages.
- **Symptom:** after `munmap` in a bucket outage, `fsync` on another descriptor returned 0. A kill of the mount then lost the stores.
- **Cause:** `fsync` ignored the timeout of its wait for the save at the last close, and a failure of that save reached only the log.
- **Fix:** `fsync` returns the timeout. A loss that no close has reported to a program fails the next `fsync` of the file's other handles, once.
- **Cost:** that `fsync` can belong to an unrelated program, as on a local file system.
- **Tests:** `TestSyncFailsWhileSaveOfClosedHandleIsPending`, `TestSyncReportsOnceThatUnmappedStoresAreLost`.
