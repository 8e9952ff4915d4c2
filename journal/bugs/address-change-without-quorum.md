# An address change stopped a cluster with two replicas

- **Case:** operator/19. **Found by** the independent test of the operator's tools.
- **Symptom:** after one gateway restarted at a new address, no shard had a leader.
- **Cause:** the address was registered on the system shard, whose quorum needed that gateway.
- **Fix:** until the topology has the address, the gateway announces it to each peer over its authenticated connection. An announcement lasts 10 s.
- **Cost:** one RPC method.
- **Test:** `TestAddressChangeOfGatewayThatTheQuorumNeeds`.
