# A flock upgrade that times out in the queue keeps a stale snapshot (open)

- **Case:** flock/02. **Found by** the independent test of `flock`.
- **Symptom:** an upgrade waits behind another shared lock and fails with `EIO` at `--timeout`. Another host gets the exclusive lock, and a PUT follows. The first host's next lock reads the old content.
- **Cause:** the gateway drops the shared lock when it queues the upgrade. The mount follows that only after an interrupt, so it does not advance the handle at the next grant. POSIX locks are not affected.
- **Attempts:** none.
- **Test:** `TestKnownBugUpgradeThatTimedOutInTheQueueKeepsAStaleSnapshot`.
