# The writers of one NFS host mixed their bytes, or undid truncations

- **Found by** independent testers (models). The last two symptoms come from `TestRandomProgramsOfSeveralHosts`.
- **Symptoms:** concurrent `cp` commands published a mix. A logger's next append undid `: > log`. `truncate(2)` was never published, or was undone at a `close`. `flock f sh -c 'cp new f; gzip f'` archived the old content. `job > out 2>> out` kept the previous output. An unlock skipped an edit that ended with `ftruncate`. A reader advanced its user's appender, which then overwrote records. An unlocked reader of a growing file got zeros.
- **Cause:** an OPEN without `O_CREAT` was taken for one without `O_TRUNC`, and every close was assumed to reach the server. A view that had missed a truncation was saved like any other.
- **Fix:** opens share a view by evidence (`views.go`), and a possible mix in a shared one becomes a conflict copy with `EIO` (`writers.go`). A view that has missed a publication keeps its own offsets, and its appends move to the end of the file (`siblings.go`). No open advances a reader's view, and a `stat` does so 100 ms after its last READ.

| Option | Result |
|---|---|
| A truncating open joins its logger | Not built. Linux then hides its close, and only a timer could publish it, perhaps half written. |
| A view for each write-only open, with merged appends | Not built. Two appenders would lose their order, and a writeback could split a record. Opens with `O_CREAT` therefore still share. |
| A reader joins its user's writer | Not built. It would see an unfinished edit. |
| Store a merged view's end after its save | Not built. A takeover between the two would repeat the append. The draft is staged first instead. |

- **Regressions of the first fix,** found by a second tester (a model): `touch`, a second `truncate` of an idle log and a `truncate` of a new one passed for a second writer and gave `EIO`. A change by name could be refused twice, and so fail with `ESTALE`. A takeover forgot the rewrite of an empty file, which its handle now marks.
- **Cost:** an append through a view that has missed a publication takes three commands instead of one, until its close or its next lock. A write-only open of an empty file takes a second OPEN.
- **Open:** Linux reports no close of a user's second write-only descriptor. `truncate -s 0` beside that user's logger thus sends the requests of a program that goes on to rewrite the file, and is published at once. Two writers of a new file without `O_TRUNC` send those of two appenders, and mix in the host's cache.
- **Tests:** `test/nfs/scripts_test.go`, and `known_issues_test.go` for what is open.
