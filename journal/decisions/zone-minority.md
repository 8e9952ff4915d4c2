# A minority of zones held most replicas of a shard

- **Case:** zone-minority. **Found by** reading the placement code against the durability promise.
- **Symptom:** with 7 zones, 3 of them held 3 of a shard's 5 replicas, so their loss stopped it.
- **Cause:** the replica count did not depend on the number of zones.
- **Fix:** the default count rises to 2m + 1, where m zones are the largest minority. The planner already spreads replicas evenly.
  For a cluster of more than 6 gateways, `status` names a minority of zones whose loss would still stop a shard.
- **Cost:** 7 to 15 replicas instead of 5 in clusters of 7 or more zones, with the disk space and traffic of each. Not measured.
- **No fix exists** for three zones of which two have one gateway, such as 5, 1 and 1. Such a cluster would have to continue without the large zone, and also
  without the other two gateways. Those two sets of survivors are disjoint, so both could accept saves during a partition.
- **Open:** more than 16 zones need more than the limit of 15 replicas. Another count than 5 is the operator's choice, and is not raised.
- **Tests:** `TestLossOfThreeOfSevenZonesStopsNoShard`, and `TestMinorityOfZonesHoldsNoQuorum` for random layouts of 3 to 16 zones.
  `TestKnownBugMinorityOfZonesHoldsMajorityOfReplicas` shows the two remaining layouts.

A new gateway that would create either layout is now refused (`TestGatewayThatWouldLeaveMostReplicasInOneZoneIsRefused`), which replaces that test. A removal and a change of zone are not:
a dead gateway must be removable, and moving a cluster into zones one gateway at a time passes through such layouts.
