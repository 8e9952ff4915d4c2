# A gateway that the bucket partly refused kept its shards

**Found by** the independent tests, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| A gateway that was denied only listings was reported as healthy | Only downloads and uploads were watched | Both kinds of listing have the same probe |
| A gateway that got HTTP 500 for 90% of its requests regained shards | Any one answer restored the contact with the bucket, and ended the probes | While most requests fail, the gateway sends 8 probes a second. Five rounds with a majority of failures impair it, and only a round without any failure ends that |

- **Regression** (retest-cluster/02, found by the independent retest of the cluster): both faults first set the same flag as a lost bucket. With failing listings on all gateways, one that then lost
  the bucket kept its shards. They now set `Member.IsDegraded`, which ranks above an impaired node. Test: `TestGatewayWithoutBucketHandsOverToGatewaysThatCannotList`.
- **Second regression** (late-sync/06, found by the independent test of the late sync changes): three readers of `IsImpaired` ignored the new flag. A move sent copies to a degraded gateway, `status` showed it as `up`,
  and an impaired leader could choose it before a healthy voter. Tests: `TestDegradedPeerGetsNoCopy`, `TestGatewayThatCannotListHandsOverItsShards`; the choice of the voter has none.
- **Cost:** those 8 HEAD requests a second during such a fault, and two fields in the status of a node.
- **Tests:** `TestGatewayThatCannotListHandsOverItsShards`, `TestGatewayWithMostlyFailingRequestsRegainsNoShard`.
