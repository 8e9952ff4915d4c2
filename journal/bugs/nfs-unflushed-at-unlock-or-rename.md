# Other hosts missed an NFS rewrite after an unlock or a rename

- **Found by** an independent tester (a model).
- **Symptom:** the next holder of a lock file read the content before a rewrite that was made under it. A file that was renamed before its `close` was empty under its new name.
- **Cause:** no unlock of another file published a rewrite, and Linux flushes nothing at either call.
- **Fix:** the unlock publishes a rewrite that its user began and flushed under that lock. If it is not flushed, and after such a rename, opens wait up to 5 s for the close.
- **Failed attempts:** publishing the rewrite at once published half of another process's in 7 of 50 random runs. The unlock now first waits 250 ms, in which a further write or a close shows another process. Treating the renamed file as a rewrite sent a logger's appends to conflict copies.
- **Rejected:** keeping the lock until the close, or an unbounded wait. An unrelated `job > out` of the same user sends the same requests, and would stop the other hosts for hours. Leaving the renamed file unsaved would leave the target without an object.
- **Later:** [the timeout became an error](nfs-timeout-gave-old-content.md).
- **Open:** object clients, which can get the empty file. An unlock also still publishes what an idle process of its user has flushed, since no WRITE names a process.
- **Tests:** `TestUnlockPublishesTheCommittedFilesThatItGuards`, `TestOpenWaitsForTheCloseAfterAnUnlockOrARename`, `known_issues_test.go`.
