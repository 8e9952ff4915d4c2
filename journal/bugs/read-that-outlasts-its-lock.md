# A read that outlasted its lock returned the bytes from before that lock

- **Found by** `duplexfs verify`, seed 1 (P5).
- **Cause:** the first read under a lock on another file waited for a gateway, and the lease expired meanwhile. A failed handle cannot advance, which the caller took for "need not advance".
- **Fix:** an advance returns the failure of its handle. `TestReadThatOutlastsItsLockOnAnotherFileReturnsNoOldContent` failed before.
