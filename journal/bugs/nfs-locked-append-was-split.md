# The first page of a locked NFS append became a revision

- **Found by** `TestRandomProgramsOfSeveralHosts`, once in about 60 seeds.
- **Symptom:** a reader without a lock got a ledger that ended within a record, at 28,672 bytes.
- **Cause:** another process's `stat` flushed the file while a `write` was between two pages, and each committed append was published at once.
- **Fix:** under an exclusive lock, an append that starts within a page and ends at the end of one waits for the next commit or the unlock.
- **Rejected:** waiting for the unlock in every case. A program that holds its lock for good and appends whole pages would publish nothing.
- **Open:** a call that starts at a page boundary or is flushed twice, and appenders without a lock, for which nothing may follow.
- **Test:** `TestFirstPageOfALockedAppendIsNotPublishedAlone`.
