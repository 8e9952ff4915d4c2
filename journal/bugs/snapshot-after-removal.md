# A restored snapshot ignored `join` if a gateway had been removed

- **Case:** upgrade/06. **Found by** the independent test of the upgrade.
- **Symptom:** a cluster shrank to one gateway and grew again. A snapshot from between served alone, and 10 of 174 confirmed saves were lost.
- **Cause:** the test for "knows no other node" counted removed members.
- **Fix:** it counts members that have a replica. The last gateway of a cluster still has removed gateways in `join`, so it waits 5 s for those addresses, and without a limit for any other.
- **Failed attempt:** counting the members that are not removed. A snapshot from between a drain and the removal still served alone.
- **Cost:** such a gateway starts 5 s later until `join` is emptied.
- **Tests:** `TestSnapshotFromAfterARemovalWaitsForJoin`, `TestSnapshotFromAfterADrainWaitsForJoin`, `TestLastGatewayRestartsWithoutTheGatewayThatItJoined`.
