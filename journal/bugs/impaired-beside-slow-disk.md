# An impaired gateway kept the shards whose planned leader had a slow disk

- **Case:** outages/02. **Found by** the independent test of the core under faults.
- **Symptom:** with one slow disk and one gateway without the bucket, 11 of 48 saves failed although three gateways were healthy.
- **Cause:** the impaired gateway tried only the planned leader, which accepted no transfer.
- **Fix:** it tries every voter that is not impaired. The plan prefers a slow gateway to an impaired one, so the shard does not come back.
- **Cost:** none.
- **Test:** `TestImpairedGatewayHandsOverPastAPlannedLeaderWithASlowDisk`.
