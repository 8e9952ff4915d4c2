# A process that read a backup dropped the PUT of the former name

- **Case:** apps/03. **Found by** the independent test of ordinary programs.
- **Symptom:** a process renamed `f` to `f.bak`, read that and wrote `f`, as Python's `fileinput` does. A PUT of `f` in between got no conflict copy.
  Nor did one that a stale reader overwrote through a new hard link.
- **Cause:** the read counted only for the backup's name and inode, and the PUT made another inode. A link had no object to copy before its export.
- **Fix:** the read of a file that the same process has renamed also counts for its former name, with the import index that this had. The copy for a link takes the object from its extents.
- **Failed attempts**, found by the independent retest of the mount: to count an open without a read, which dropped a PUT that preceded the rename (retest-mount/06 of that retest);
  and to count the reads of any process, which made a later `cp f.bak f` copy a PUT that had long been visible (retest-mount/04).
- **Limits:** only the last rename counts, among the mount's latest 4,096.
- **Cost:** two more keys in the read history for each such file.
- **Tests:** `TestReaderOfBackupKeepsThePutOfItsFormerName`, `TestStaleReaderThatOverwritesUnexportedLinkKeepsThePut`,
  `TestOnlyAReadOfTheBackupCountsAsAReadOfThePut`, `TestRestoreFromBackupByAnotherProcessReplacesAVisiblePut`.
