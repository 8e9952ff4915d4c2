# Appends beside a locked editor of the same NFS host were lost

- **Found by** an independent tester (a model): 5 of 899 synced appends were only in a conflict copy. A trace of the requests of a logger, a program that reopens the log and a locked editor showed these causes. The first three also overwrote synced records for good.

| Symptom | Cause | Fix |
|---|---|---|
| A logger's record replaced another | The editor's unlock merged with a newer revision, and the core advanced the view. The host still appended at the end that it had cached. | No merge advances a view that has a logger. Its appends move to the end of the file. |
| The same, at a lock | A grant advances the view, and Linux flushes the appends that were made during the LOCK only afterwards. | The view remembers its former end until the host reads or writes at the new one. |
| Zeros replaced records | Another process's reply gave the host the new size before it had dropped its last page. | Such padding after the former end is removed. |
| Synced appends were in the editor's conflict copy | They were part of the draft of the edit, which then overlapped the appends of another view. | A locked edit leaves the view a log, which appenders go on joining. If the file has grown anyway, the new bytes of the draft follow that. |
| The logger got `EIO` | Linux sends the whole page with an append. During an edit that counted as the overwrite of a second user. | The unchanged start of a WRITE is also removed then. |
| The editor got `EIO` | A gateway records no ranges for appends without a lock, so it refused the merge. | The core repeats the edit on a revision that only appends. |

- **Rejected:** a separate view for each editor. An `a+` appender sends the same OPEN, and would lose its order. Delaying the appends of other views until the unlock would hide them for as long as a daemon holds its lock.
- **Wrong guess:** I first shifted the new bytes and left the merge to the gateway, which refused it for the last reason above.
- **Cost:** the appends of a program that opens the log during a locked edit are published at that unlock. A lock that advances a logger's view reads its last page.
- **Regressions of the first fix,** found by a tester (a model): the overwrite of a holder's second descriptor was moved to the end, and a table that had once been extended lost an edit under a record lock. A write is now moved only beside a proven logger, and a view whose holder keeps a lock follows its merge.
- **Limit:** beside a logger, a non-holder's first write after a grant counts as an append if it starts exactly at the former end. The first append of a logger is not recognized during a LOCK.
- **Tests:** `test/nfs/loggers_test.go`. Before the fix, 3 of 4 random runs failed within 45 steps. Afterwards 2,400 appends and 800 edits left no copy.
