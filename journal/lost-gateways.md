# Gateways that `recover` took for lost kept serving

- **Case:** K6. **Found by** reading the documented limits against the promises.
- **Symptom:** behind a partition, the "lost" majority and the recovered cluster both granted locks and wrote to the bucket.
- **Cause:** a gateway learned of its removal only from a peer.
- **Fix:** a gateway accepts locks and saves only while it reaches the bucket, so the news goes there. `recover` writes `.duplexfs/removed/AUTHORITY-NODE`, and waits
  5 s before the lease period. Each gateway asks for its own key every 1.4 s, and exits if it exists.
- **Not done:** serving does not depend on that check. A lost majority that starts, resumes or regains the bucket after the recovery, still behind the partition, can serve until its next check is answered.
- **Cost:** 5 s per recovery, and one HEAD per gateway every 1.4 s. An idle gateway sent one about every 2 s before.
- **Test:** `TestLostGatewaysExitWithoutReachingTheRecoveredCluster`.
