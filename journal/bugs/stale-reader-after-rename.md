# The read history confused the names of a file

- **Case:** history/01, history/02, history/05. **Found by** the independent check of recorded histories.
- **Symptom:** a process that had read a file replaced a later PUT with no conflict copy, after a rename or after the directory had been empty. An edit through a hard link made a needless copy.
- **Cause:** a read was recorded by directory inode and name only, with the import index of whichever name the handle was opened under. Indexes of two shards are not comparable.
- **Fix:** an index is recorded only under the name for which a gateway reported it. A read also records the inode with its revision, and the path, which counts as a read before every object write.
- **Cost:** three keys for each file instead of one, so up to about 9 MiB for a process instead of 3, by calculation. Each open, save and read of a writable handle walks the cached path. The time was not measured.
- **Tests:** `TestStaleReaderKeepsThePutAfterItsNameHasChanged`, `TestEditThroughHardLinkLeavesNoConflictCopy`.
