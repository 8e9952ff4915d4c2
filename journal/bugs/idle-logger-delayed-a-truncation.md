# With shared opens, an idle logger kept a truncation from other hosts

- **Found by** an independent tester (a model). The previous release has it too.
- **Symptom:** after `: > log`, other hosts and the bucket kept the old content for as long as another process had the file open for writing. An append by another host then undid the truncation.
- **Cause:** all opens share one handle, and only the last close of a writable one published a bare resize.
- **Fix:** it is published at the last close of the opens that have made it, as without shared opens. A new file still waits for its last close.
- **Incomplete first fix:** it went by process, so a tester (a model) showed that `exec 3>> log; : > log` still waited.
- **Cost:** one more save if another process writes afterwards.
- **Test:** `TestSharedOpens/TruncatorPublishesWhileAnIdleWriterStays`, which failed before, and `TruncatorPublishesWhileItKeepsAnotherOpen`.
