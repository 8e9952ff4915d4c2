# A read through an `O_SYNC` handle advanced for another thread's lock

- **Case:** K24, seed 5105. **Found by** the [differential test](../decisions/differential-test.md).
- **Symptom:** a thread read through a read-write `O_SYNC` handle, while another thread of the opener held a lock and had not used that handle. The handle advanced, so two reads came from different revisions.
- **Cause:** such a read fills the page cache, and a [page fill counts as a use by each expected lock holder](page-filled-by-another-thread.md).
- **Fix:** a holder that uses `read` needs no such help, because each cached read begins with a GETATTR. On a cached description, the fill now counts only if the holder's process has a mapping
  of the file, or if an earlier first use under a lock was a fault or a `sendfile`.
- **Rejected:** direct I/O for `O_SYNC` handles. A large write would be saved in pieces if the mount cannot trace the caller.
- **Limits:** the fill still counts if the mount may not read the holder's mappings. A holder that has only used `read` before, and now begins with `sendfile` or a new mapping, can get the pages of the other thread, as in locks/29.
- **Cost:** one read of `/proc/PID/maps` for each such fill and holder. The time was not measured.
- **Tests:** "read with O_SYNC" in `TestShrunkProgramsPass`, `TestSynchronousReadAdvancesOnlyForALockHolderThatUsesPages`.
