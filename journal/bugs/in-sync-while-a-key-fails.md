# `status` said "in sync" or "healthy" while a key failed

- **Found by** an independent tester (a model). The drained gateway was a known issue.
- **Symptom:** after the rename of a stuck file, or a change of its shard's leader, `status` said "In sync: yes" for 12 to 19 s. A refused key of a directory move was healthy
  for 31 s. A 403 was explained as throttling. Without a quorum the page said "None reported" for locks and conflicts. One drained gateway of three was healthy.
- **Cause:** only a lag of 15 s or a failure of 30 s counted. Both times belonged to the key's task, which a rename or a new leader starts again, and a move has no lag.
- **Fix:** a key that the store refuses makes the cluster degraded and not in sync at once. One that has failed three times in another way makes the answer unknown.
  Each shard stores its 64 oldest failing keys. A new leader answers "unknown" until it has retried them, and a key that is still refused keeps its age.
- **Rejected:** "unknown" for one visibility timeout after each election, which would hide the answer after every restart. Keeping the age of every failure: a new leader waits
  25 s for an unanswered write, and `drain` would take that key for stuck.
- **Cost:** a commit at most every 2 s on a shard whose set of failing keys changes.
- **Limit:** the lag that is shown for a renamed file starts at the rename.
- **Tests:** `TestRefusedKeyIsReportedBeforeItIsStuck`, `TestFailingImportOutlivesItsLeader`, `TestDrainThatLeavesNoToleranceIsDegraded`, `TestZoneWithMostOfSevenGatewaysIsNamed`.
