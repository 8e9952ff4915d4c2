# Open bugs of the cluster

| Case | Symptom | Cause, and what a fix needs | Test |
|---|---|---|---|
| K21 | A leader whose clock omits a freeze answers stale reads for up to 0.54 s | Such a leader cannot observe the freeze. A prototype with a quorum round for each read took 92 to 95 µs instead of 0.33 to 0.35 µs in `BenchmarkRead`, on loopback (3 runs each). It was not kept: every lookup would gain a round trip between zones, and a frozen host would still trust its own leases. The caller's clock in each request could limit that round to suspected freezes; that was not built. | `TestKnownBugLeaderWithFrozenClockAnswersStaleRead`, which simulates the clock |
| K28 | A message between shards whose handler panics is skipped | A retry would panic again and block every later message. No message is known to panic. The target shard now keeps the skipped message, so that the release with the fix can repair its effect. A retry at each start was rejected, because replicas with and without that fix would diverge. | `TestKnownBugMessageThatPanicsIsAcknowledged` |
| K27 | Saved bytes are plain text in the data directory, and hosts have no quota | Both would be new features. The manual states them, and recommends disk encryption. | `TestKnownBugSavedBytesAreNotEncryptedAtRest` |
| procedures/19 | A process that read an object client's file before a `recover` and rewrites it afterwards leaves a needless conflict copy | The mount identifies a read by its import, and the recovery imports the version again. It would need the version id for each read, or the shards a row for each imported key that outlives the recovery. | `TestKnownBugRewriteAfterRecoveryCopiesAnObjectThatWasRead` |
| K11 | Under overload, imports were up to 82 s late and memory kept growing | Not attempted. | None: the lag takes over a minute of overload to exceed its limit |
