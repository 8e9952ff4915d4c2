# A large save on a slow link timed out although it made progress

Found by the developers (models); see [open-cluster-limits.md](open-cluster-limits.md).

**Symptom.** On one link of 20 Mbit/s for all gateways, a `write` and `fsync` of 32 MiB gave `EIO` after 78 s.

**Causes.** The call had one timeout for all its chunks. Each chunk also had one, after which it was sent again.

**Fix.** Each stored chunk restarts the timeout of the calls that wait for uploads. A save counts only as many chunks as
were in flight when it began to wait, so the uploads of other files cannot hide a shard that is down. An upload ends
only when its handle has failed; pings detect a dead connection.

**Rejected.** A new context after the uploads: the unlock or rename that follows a save would still have the old one.

**Cost.** Calls that begin within the same 0.5 s share one context, which spares each a timer. So such a call can outlast
its timeout for as long as the slow save lasts.

**Tests.** `TestStoredChunksRestartTheTimeoutOfWaitingCalls`, `TestCallTimesOutOneTimeoutAfterItsLastProgress`.
