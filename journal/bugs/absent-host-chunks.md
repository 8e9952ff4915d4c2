# An absent host's chunks were deleted early

- **Case:** replication/05, replication/06, K3. **Found by** the independent test of replication.
- **Symptom:** the base of an open edit was gone after 111 minutes or 80 s of absence, instead of 72 hours.
- **Cause:** each sweep charged a whole grace period to a hold; a new reference ended a hold; and a reservation lived only in the memory of one leader.
- **Fix:** a hold is committed before the reply to an open for writing or an advance. Only its release or its duration ends it, and it is charged once per grace period. Reservations are deleted.
- **Cost:** one more commit for such an open if the file has unexported chunks, and one for the release. The chunks of a crashed host's last saves stay on disk for 72 hours.
- **Tests:** `TestAbsentHostKeepsEachBase`, `TestHeldChunkIsChargedOnceForEachGracePeriod`, `TestHoldOutlastsReferences`, `TestPinRestartsHoldDuration`.
