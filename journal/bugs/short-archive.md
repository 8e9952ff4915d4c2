# A log rotation with tar dropped saved lines

- **Case:** apps/05. **Found by** the independent test of ordinary programs.
- **Symptom:** a host renamed, archived and removed a log to which another host appended. If the archiver took only the size from its `stat`, or any process opened the log after it, the later lines were in no file.
- **Cause:** each open and read moved the host's read position to the newest size.
- **Fix:** each process has its own position, and the removal carries the shortest. It starts at the first size that the host's latest lookups have reported, up to 5 s apart.
  It advances only with a read that returns nothing. An appended file bypasses the page cache for a minute after its rename, or if it has grown since, so that the mount sees that read.
- **Failed attempt:** the gateway's size for a lookup, which also shows the host's unsaved appends. `cp` then left a copy in most rotations of a busy log on its own host (retest-mount/10, found by the independent retest of the mount).
- **Not done:** the offset of the last read. The kernel and a buffered stream both read beyond what `tar` takes.
- **Cost:** the copy can repeat lines that the archive has, or be needless: if another process has read the log earlier within that minute, or the archiver never reads at the end.
  Uncached reads of those files. The time was not measured.
- **Tests:** `TestRotationKeepsTheLinesThatItsArchiverDidNotTake`, `TestKnownBugEarlierReaderOfARotatedLogCausesANeedlessCopy`.
