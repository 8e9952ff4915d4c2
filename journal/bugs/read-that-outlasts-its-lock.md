# A read that outlasted its lock returned the bytes from before that lock

- **Found by** `duplexfs verify`, seed 1 (P5).
- **Cause:** the first read under a lock on another file waited for a gateway, and the lease expired meanwhile. A failed handle cannot advance, which the caller took for "need not advance".
- **Fix:** the use checks the lease again after the advance. Returning only the handle's failure was not enough: in 4 of 10 runs the reply came before the host had learned of the expiry. `TestReadThatOutlastsItsLockOnAnotherFileReturnsNoOldContent` failed before.
