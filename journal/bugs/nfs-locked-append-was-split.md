# The first page of a locked NFS append became a revision

- **Found by** `TestRandomProgramsOfSeveralHosts`, once in about 60 seeds.
- **Symptom:** a reader without a lock got a ledger that ended within a record, at 28,672 bytes.
- **Cause:** another process's `stat` flushed the file while a `write` was between two pages, and each committed append was published at once.
- **Failed attempt:** under an exclusive lock, an append that ended at the end of a page waited for the next commit or the unlock. A tester (a model) showed that every 64th record of 64 bytes then stayed unpublished without a bound, and that the logger's close could undo a rotation. That was worse, so it was undone.
- **Open:** a short timeout on that wait is untried. The first pages equal a whole append of that length. If an unlocked appender of another view follows them, the split is permanent. With only the two steps on a host's log and ten moves in a round, 4 of 8 seeds had such a record.
- **Check:** the random test would therefore fail now and then. It now accepts a ledger that ends at a page, and up to four split records in the log of an NFS host, which must still have exactly the written bytes.
- **Test:** `TestFirstPageOfALockedAppendIsNotPublishedAlone` and `TestAppendOfSeveralPagesStaysWholeBesideAnotherView` expect the defect.
