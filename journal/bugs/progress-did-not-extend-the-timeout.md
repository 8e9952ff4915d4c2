# A large save on a slow link timed out although it made progress

Found by the developers (models); see [open-cluster-limits.md](open-cluster-limits.md).

**Symptom.** On one link of 20 Mbit/s for all gateways, a `write` and `fsync` of 32 MiB gave `EIO` after 78 s.

**Causes.** The call had one timeout for all its chunks. Each chunk also had one, after which it was sent again.

**Fix.** Each stored chunk restarts the timeout of the calls that wait for uploads. A save counts only as many chunks as
were in flight when it began to wait, so the uploads of other files cannot hide a shard that is down. An upload ends
only when its handle has failed; pings detect a dead connection.

**Result.** With one gateway behind 3 Mbit/s, 32 MiB were saved in 96 s. The previous release gave `EIO` (one run each).

**Still open.** The original setup still gave `EIO`, after 215 and 187 s instead of 121. There the host, 3 gateways and the
store share one queue of 20 Mbit/s that drops packets. Connections then miss their pings, so chunks were sent again, and
replicas fetched chunks that were still in transit, each with a second, hedged request. A repair now hedges only after
15 s; the second run has that change. Another load starved the machine during part of both runs, so they are no clean result.

**Rejected.** A new context after the uploads: the unlock or rename that follows a save would still have the old one.

**Cost.** Calls that begin within the same 0.5 s share one context, which spares each a timer. So such a call can outlast
its timeout for as long as the slow save lasts.

**Tests.** `TestStoredChunksRestartTheTimeoutOfWaitingCalls`, `TestCallTimesOutOneTimeoutAfterItsLastProgress`.
