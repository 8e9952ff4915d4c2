# Concurrent calls of one owner leave a lock behind (open)

- **Case:** flock/03. **Found by** the independent test of `flock`.
- **Symptom:** threads take and release a shared lock on one descriptor concurrently, with `flock` or `fcntl` and no fault. Within 50 rounds the host stays a holder after the last unlock.
  While it had another lock, it was still one 20 s after `close`. Otherwise the lock appeared to end after about 10 s.
- **Cause, from the code:** the mount records the replies in another order than the gateway has applied the requests, so that later unlocks send nothing.
- **Attempts:** none.
- **Test:** `TestKnownBugConcurrentCallsOfOneOwnerLeaveALock`.
