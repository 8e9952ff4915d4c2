# A rotation by copy and truncation lost the unflushed line of an NFS logger

- **Found by** an independent tester (a model), as a regression of [an earlier fix](nfs-overwrite-passed-for-an-append.md).
- **Symptom:** after `cat log`, a logger opened it and wrote a line. `cp log log.1; truncate -s0 log` left that line nowhere.
- **Cause:** the logger's open was refused, so that it would get a handle without cached pages. For 1 s after a refusal a lookup does not return the writer's handle, so the `stat` of `cp` did not flush. The truncation did, and its user counted as the saver who knows that revision.
- **Fix:** a write-only view has another change attribute instead, which makes Linux drop the pages at the open. That needs no refusal and no table of read handles. So it also holds after a takeover, where the logger had failed with `EIO`, and it saves two round trips.
- **Second fix:** a save beside another descriptor of its view does not count as read. A truncation then retains it unless the bucket has it.
- **Open:** within 1 s of a read beside the open logger, the copy still misses the line, which is then only retained. The lookup cannot return the writer's handle then, or the last attempt of that reader's open would fail: see [the lookups](nfs-lookup-missed-a-new-writer.md).
- **Tests:** three in `test/nfs/cached_state_test.go` failed before. `TestCopyAndTruncationJustAfterAReadBesideTheLoggerKeepAnUnsyncedLine` expects the open case.
