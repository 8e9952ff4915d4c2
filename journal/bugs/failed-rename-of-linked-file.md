# A failed rename kept a shard from expiring a lock

- **Found by** the independent test of the locks, as a lead. Shown on the state machine only.
- **Symptom:** the lock of a host that is cut off from its shard lasts until the host's lease ends.
- **Cause:** the locks stay marked as part of the rename if they were taken through another hard link.
- **Fix:** from cluster version 3, a failed rename restores them under any name.
- **Cost:** none.
- **Test:** `TestLockThroughAnotherNameExpiresAfterAFailedRename`.
