# A gateway whose peers were replaced in its absence was never healthy again

- **Case:** operator/09. **Found by** the independent test of the operator's tools.
- **Symptom:** `node wait` never returned, because replicas waited for removed gateways.
- **Cause:** the health check counted replicas that had been replaced, and that no member was left to notify.
- **Fix:** it counts only the replicas that the topology places on the gateway. The others keep their disk space, as the comment of package `replication` says.
- **Cost:** none.
- **Test:** `TestGatewayIsHealthyAfterItsPeersWereReplacedInItsAbsence`.
