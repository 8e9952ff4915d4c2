# Open bugs of the cluster

No fix was built for these.

| Case | Symptom | Cause, and what a fix needs | Test |
|---|---|---|---|
| K21 | A leader whose clock omits a freeze answers stale reads for up to 0.54 s | Such a leader cannot observe the freeze. Only a quorum round for each read, in place of leases, avoids it. | `TestKnownBugLeaderWithFrozenClockAnswersStaleRead`, which simulates the clock |
| K28 | A message between shards whose handler panics is skipped | A retry would panic again and block every later message. No message is known to panic. | `TestInvalidMessageBlocksNoLaterMessage` asserts the skip |
| K13 | At peak load, calls stalled for 22 to 29 s after all gateways restarted | Not reproduced. After a restart with unanswered writes and deletes, 11 kinds of call on those keys each returned within 1.7 s, with and without a feed. The load benchmark was not repeated. | None |
| procedures/19 | A process that read an object client's file before a `recover` and rewrites it afterwards leaves a needless conflict copy | The mount identifies a read by its import, and the recovery imports the version again. It would need the version id for each read, or the shards a row for each imported key that outlives the recovery. | `TestKnownBugRewriteAfterRecoveryCopiesAnObjectThatWasRead` |
