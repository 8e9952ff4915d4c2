# Open bugs of the cluster

No fix was attempted for these.

| Case | Symptom | Cause, and what a fix needs | Test |
|---|---|---|---|
| zone-minority, found by reading | With zones of 5, 1 and 1 gateways, or with 7 zones, a minority of zones holds 3 of a shard's 5 replicas | No placement of 5 replicas avoids that. 7 zones need `node set-replicas 7`. With 5, 1 and 1, no replica count tolerates both one zone and any 2 gateways. | `TestKnownBugMinorityOfZonesHoldsMajorityOfReplicas` |
| K21 | A leader whose clock omits a freeze answers stale reads for up to 0.54 s | Such a leader cannot observe the freeze. Only a quorum round for each read, in place of leases, avoids it. | `TestKnownBugLeaderWithFrozenClockAnswersStaleRead`, which simulates the clock |
| K28 | A message between shards whose handler panics is skipped | A retry would panic again and block every later message. No message is known to panic. | `TestInvalidMessageBlocksNoLaterMessage` asserts the skip |
