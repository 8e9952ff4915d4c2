# Gateways that `recover` took for lost kept serving

- **Case:** K6. **Found by** reading the documented limits against the promises.
- **Symptom:** behind a partition, the "lost" majority and the recovered cluster both granted locks and wrote to the bucket.
- **Cause:** a gateway learned of its removal only from a peer.
- **Fix:** a gateway accepts locks and saves only while it reaches the bucket, so the news goes there. `recover` writes `.duplexfs/removed/AUTHORITY-NODE`, and waits
  5 s before the lease period. Each gateway asks for its own key every 1.4 s, and exits if it exists.
  After its start, a pause or 5 s without the bucket, it accepts changes only once that request has been answered.
- **Failed attempt** (retest-gateway/01): requiring a plain 404. Where only a listing proves a key absent, no gateway ever served. `TestStoreWithoutRequestIDsIsServed` now restarts its gateway.
- **Cost:** 5 s per recovery, and one HEAD per gateway every 1.4 s. An idle gateway sent one about every 2 s before. Saves resume up to 1.4 s later after an outage of the bucket.
- **Tests:** `TestLostGatewaysExitWithoutReachingTheRecoveredCluster`, `TestLostGatewaysAcceptNoSaveBeforeTheyHaveCheckedForTheirRemoval`.
