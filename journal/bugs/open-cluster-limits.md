# Open bugs of the cluster

K21 and K28 were fixed later: [frozen clock](frozen-clock.md), [pending work](pending-work-in-memory.md).

| Case | Symptom | Cause, and what a fix needs | Test |
|---|---|---|---|
| K21 | A leader whose clock omits a freeze answers stale reads for up to 0.54 s | Such a leader cannot observe the freeze. A prototype with a quorum round for each read took 92 to 95 µs instead of 0.33 to 0.35 µs in `BenchmarkRead`, on loopback (3 runs each). It was not kept: every lookup would gain a round trip between zones, and a frozen host would still trust its own leases. The caller's clock in each request could limit that round to suspected freezes; that was not built. | `TestKnownBugLeaderWithFrozenClockAnswersStaleRead`, which simulates the clock |
| K28 | A message between shards whose handler panics is skipped | A retry would panic again and block every later message. No message is known to panic. The target shard now keeps the skipped message, so that the release with the fix can repair its effect. A retry at each start was rejected, because replicas with and without that fix would diverge. | `TestKnownBugMessageThatPanicsIsAcknowledged` |
| K27 | Saved bytes are plain text in the data directory, and hosts have no quota | Both would be new features. The manual states them, and recommends disk encryption. | `TestKnownBugSavedBytesAreNotEncryptedAtRest` |
| procedures/19 | A process that read an object client's file before a `recover` and rewrites it afterwards leaves a needless conflict copy | The mount identifies a read by its import, and the recovery imports the version again. It would need the version id for each read, or the shards a row for each imported key that outlives the recovery. | `TestKnownBugRewriteAfterRecoveryCopiesAnObjectThatWasRead` |
| K10, K11 | Under overload, calls time out and imports are late | Only more speed would help, since object clients cannot be slowed. | `TestKnownBugCallsBeyondTheCapacityWaitUntilTheirTimeout`, `TestKnownBugEventOfALateImportReturnsToTheQueue`. Each shows a mechanism, and `bench overload` its effect |
| K12 | The move of 3 million files takes minutes | Each key needs one write, and the store limits their rate. | `TestKnownBugMoveOfALargeDirectoryOutlastsTheConvergenceLimit`, which extrapolates from the writes of 50 files |

## Memory under overload

K11 also reported memory that kept growing. That run had the default caches, which it did not fill. One run of `bench overload --hosts 20 --stores 1 --sparse --documents 100000 --store-profile s3
--gateway-cores 1 --load 0.12 --duration 8m` had gateway caches of 32 and 16 MiB and mount caches of 8 MiB, on a busy machine.

| At the end of each tenth | MiB |
|---|---|
| Largest gateway | 459, 454, 498, 463, 534, 507, 518, 485, 535, 498 |
| Largest mount | 27, 31, 31, 34, 34, 37, 38, 38, 39, 40 |

So a gateway's memory levelled off, while over 600,000 events waited in the queue. Imports were up to 289 s late, and 741 operations failed. The benchmark counted 20 violations; the 10 that it logs are
opens of one document that failed with `EIO` when their sample's time ended.

## Saves on slow links

A save of 8 MiB was reported to have timed out on links of 20 Mbit/s. That did not repeat with `tc` on the loopback of a network namespace. Each time is that of one `write` and `fsync`.

| Limit of 20 Mbit/s on | Gateways | 8 MiB | 32 MiB |
|---|---|---|---|
| Each direction of each gateway's port | 3 | 3.5 and 3.6 s | 15 s |
| All of them together | 3 | 16 and 17 s | `EIO` after 78 s |
| The same, with a queue of 4 MB | 3 | 14 and 19 s | |
| All of them together | 5 | 23 and 26 s | |

A save sends its bytes once per replica, and must end within the mount's `--timeout`, which progress does not extend. On the shared link the traffic was 4 to 6 times the file size with 3 replicas.
By the code, part of that is a replica that fetches a chunk which has been in transit for two maintenance passes. That was not changed.
