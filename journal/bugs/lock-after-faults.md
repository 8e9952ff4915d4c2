# A database stayed locked after all faults had ended

- **Case:** `verify` seed 94020 with `--round-trip 2ms`, at `3145b91`. **Found by** the checker, once, on an overloaded machine. The independent check of a ledger's requests found it for readers (ledger/07).
- **Symptom:** for the 60 s after the last fault, a SQLite transaction on one host got `SQLITE_BUSY`. The mounts had `--timeout=3s`.
- **Trace:** another host's last transaction had failed in its commit, and its mount had logged a lock call without a reply and then three that timed out behind it.
  A commit on a host that is cut off, with a second connection open, gives such a log and the same symptom every time. One run of the seed after the fix passed.
- **Cause:** the first guess, a request that applied late, was wrong: the program still held its lock. SQLite unlocks its pending and reserved bytes, and then the whole file.
  After an error of the first call it omits the second. It does not close the descriptor either while its process has another connection.
- **Fix:** an unlock that leaves its owner another lock on the file succeeds after a timeout, and continues in the background as before. The release of the last lock still reports a timeout or fencing.
  An unlock confirms a save, so it still fails if it has unsaved changes, unless its thread has got an error from a write, `fsync`, `close` or downgrade since the last of them.
- **Rejected:** to release the owner's other locks after a failed unlock. A program that continues would lose its exclusion, and SQLite's own record of the lock would still block its process.
- **Open:** the unlock still fails if its thread has unsaved writes in another file, such as a log, because it confirms their save. SQLite then keeps its lock until its process closes every connection:
  `TestKnownBugSQLiteKeepsItsLockIfItsThreadHasWrittenAnotherFile`.
- **Cost:** after such a success, other hosts get the range only once this host reaches the gateways or its lease ends.
- **Tests:** `TestSQLiteConnectionThatClosesDuringAnOutageLeavesNoLock`, `TestPartialUnlockFailsIfItsSaveTimesOut`. The search found [more leaks](undo-of-failed-lock-requests.md).
