# A lock wait that had failed took the lock

- **Case:** programs/14. **Found by** the independent test with ordinary programs.
- **Symptom:** a file left the prefix of a host that waited for its lock. The wait failed with `EACCES`, but the host became the holder and never unlocked.
- **Cause:** the mount cancelled a queued request only after a timeout or an interrupt.
- **Fix:** it cancels after any error, and undoes a grant.
- **Cost:** one or two requests after such an error.
- **Test:** `TestFailedWaitForLockOfFileThatLeftThePrefixHoldsNothing`.
