# The first page of a locked NFS append became a revision

- **Found by** `TestRandomProgramsOfSeveralHosts`, once in about 60 seeds.
- **Symptom:** a reader without a lock got a ledger that ended within a record, at 28,672 bytes.
- **Cause:** another process's `stat` flushed the file while a `write` was between two pages, and each committed append was published at once.
- **Failed attempt:** under an exclusive lock, an append that ended at the end of a page waited for the next commit or the unlock. A tester (a model) showed that every 64th record of 64 bytes then stayed unpublished without a bound, and that the logger's close could undo a rotation. That was worse, so it was undone.
- **Open:** a short timeout on that wait is untried.
- **Test:** `TestFirstPageOfALockedAppendIsNotPublishedAlone` expects the defect.
