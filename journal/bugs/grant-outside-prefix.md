# A waiter got the lock of a file that had left its prefix

- **Case:** guards/22. **Found by** a lead from the test of [refused waiters](refused-lock-waiter.md).
- **Symptom:** a `--prefix` host waited for a lock. Another host moved the file's directory out of that prefix and unlocked, and the wait succeeded.
- **Cause:** a wait did not refresh the prefix of its directory, which a move updates after the rename. An early grant was checked only against the holder's prefix.
- **Fix:** the gateway checks the waiter's prefix before it reports a grant. The mount undoes a refused one.
- **Not done:** a direct handover between two hosts of one prefix is decided at the holder's last save, up to 1 s before its unlock. It has only content that both could read then.
- **Cost:** one query and one prefix check for each granted wait of such a host. The time was not measured.
- **Test:** `TestFailedWaitForLockOfFileThatLeftThePrefixHoldsNothing`.
