# After a read, an NFS host did not flush a new writer's page

- **Found by** an independent tester (a model). Both cases are regressions, and need an earlier read of the file on that host.
- **Common cause:** the writer's OPEN of the cached handle is refused. For `writerDelay` (1 s) after that, a LOOKUP returns an unused handle, so that the next program does not flush the writer's page. With a pause of 1.3 s after the write, both scripts hold.

## Two rewrites of an empty file were concatenated (fixed)

- **Symptom:** a program opened an empty file with `O_RDWR` and wrote at offset 0. Another one rewrote it with `>`. The file had both contents, without an error.
- **Cause:** the `O_TRUNC` of an empty file removes no bytes, so `saveView` let the other view merge its late write as an append.
- **Fix:** after a rewrite with `O_CREAT` and `O_TRUNC`, a read-write view without `O_CREAT` does not merge. Its write becomes a conflict copy, with `EIO`.
- **Wrong guess:** the other handle for a logger of a file that was read. The script also fails without that rule.
- **Narrowed:** the first version applied to every read-write view, which would include `a+` loggers.
- **Cost:** a logger with `O_RDWR` but no `O_CREAT` continues in a conflict copy after such a rewrite of its empty log, as it does for any other log.
- **Limit,** from reading the code: if the second program lacks `O_CREAT` too, or the first has it without `O_TRUNC`, they can still mix.
- **Tests:** `TestTwoRewritesOfAnEmptyFileAfterAReadDoNotMix`, `TestReadWriteLoggerWithCreateFollowsARewriteOfItsEmptyLog`.

## A rotation by copy and truncation loses an unsynced line (open)

- **Symptom:** a logger opens a log and writes a line. Within 1 s of that open, `cp` and `truncate` rotate the log. The line is in neither file.
- **Cause:** `isCachedForWriter` refuses the logger's OPEN. `cp` then misses the cached line, and `truncate` joins the logger's view and removes it.
- **Tried:** without `isCachedForWriter` the script holds, but [a worse bug](nfs-overwrite-passed-for-an-append.md) returns: after a rotation at any later time, a logger that has not yet written gets `EIO`, and loses lines.
- **Not tried:** a shorter `writerDelay`, which would let more opens fail with `ESTALE`.
- **Test,** expected to fail: `TestCopyAndTruncationAfterAReadKeepAnUnsyncedLine`.
