# Shared opens took the first opener for every process

**Found by** an independent tester (a model). With `--shared-opens` all opens of a revision have one handle, and only the handle recorded an opener.

| Symptom | Fix |
|---|---|
| A script's expired `flock 9` fenced the process that had opened the lock file first, and the script replaced the next holder's save | Each open records its opener and its time, and a claim is built from the open that has the lock |
| `open(O_TRUNC)` and `close` were not durable while another process had the file open for writing | The handle lists the processes that have truncated it. Their close stages the truncation, and no other close does |
| A viewer's read of a PUT let an editor replace that PUT without a copy | A read counts only for its caller. A save reports the read of that writer or truncator which has seen the least |
| An unrelated `ln` or `mv` published half of a locked edit | They save only if the caller has written, or has the file open for writing while it has mapped stores |
| `stat` showed the old size for as long as any process had the file open | A `stat` by name advances the handle, as an open does |

- **Rejected:** to advance the handle in the lookup. An `unlink` or a `rename` sends no GETATTR, so mapped pages would stay behind their handle.
- **Unchanged:** the last close of a writable open publishes a bare truncation. Until then it is only durable. [A later fix](idle-logger-delayed-a-truncation.md) publishes it earlier.
- **Cost:** a shared save asks the table of reads once for each of its writers. A `stat` of an outdated open file makes one more round trip.
- **Tests:** `TestSharedOpensKeepWhatBelongsToEachProcess`, `TestSharedOpenOfAViewerIsNoReadByAnEditor`, `TestSharedOpens/StatShowsAnotherHostsEditOfAnOpenFile`.
