# A gateway with an early or empty disk ran alone

- **Case:** operator/10, operator/15, WE13. **Found by** the independent test of the operator's tools.
- **Symptom:** the first gateway, restored from a backup of its one-node days, served alone and lost a save. On an empty disk it founded a second cluster.
- **Cause:** the data directory was the only record that the cluster had other members.
- **Fix:** the TLS directory has a copy of the topology. A sole replica waits for the peers that this copy names, and a gateway that knows nobody waits for its `join` addresses.
- **Limit:** a snapshot of the whole machine from its one-node days, without `join`, is identical to a valid cluster of one.
- **Cost:** the TLS directory must be writable, and such a gateway waits until a peer answers.
- **Tests:** those of `test/deployment/old_disk_test.go`.
