# The loss of one zone during a migration stopped shards

- **Case:** core/02. **Found by** the independent test of the core.
- **Symptom:** with 3 replicas in 3 zones, a replica was moving within a zone when that zone failed. Its shard had no leader until the zone returned.
- **Cause:** between the promotion of the new replica and the removal of the old one, their zone had 2 of 4 voters. The other order leaves another zone with 1 of 2.
- **Fix:** the two steps are one joint configuration, in which the two other zones are a quorum of both halves. A leader's lease needs both halves, and `ForceSoleVoter` leaves the
  configuration first. A majority of all 4 voters is also a joint quorum, so previews, restart verification and the plan of `recover` still use that one set.
- **Not covered:** an even replica count, and a target that replaces two voters at once, use single steps until one replacement remains.
- **Cost:** a new entry type in the Raft log, and two fields in the stored membership. The number of commits is the same.
- **Tests:** `TestLossOfZoneDuringMigrationStopsNoShard` on processes. `TestAnyZoneCanFailDuringAReplacement` stops a group in the joint configuration, and times out without the fix.
