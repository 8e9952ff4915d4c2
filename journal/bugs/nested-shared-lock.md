# A nested shared lock waited behind a writer for ever

- **Case:** hosts/10. **Found by** the independent test of programs on the mount.
- **Symptom:** a job under `flock -s` started a helper that also took `flock -s`. If a writer had begun to wait in between, all three waited without a limit.
- **Cause:** only the same lock owner could pass the queue, and each open is its own owner.
- **Fix:** if the calling thread or an ancestor of its process holds a lock on the file, the mount first tries the request without blocking, which passes the queue.
  Other threads of one process do not count, so that a server's overlapping readers starve no writer.
- **Fix, for a request that has to wait** (ledger/04, found by the independent check of a ledger's requests)**:** it then stayed behind a waiter that was waiting for its parent.
  It now keeps its position in the queue, and repeats the attempt each second if no holder conflicts.
- **Cost:** such requests are not served in order. One that must wait takes another round trip and a query each second, and passes the queue up to 1 s late.
- **Tests:** `TestOnlyANestedSharedLockPassesAWaitingWriter`, `TestNestedRequestThatHasToWaitPassesTheQueue`.
