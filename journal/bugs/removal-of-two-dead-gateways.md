# `node remove` hung while a second gateway was dead

- **Case:** gateway-fixes/06. **Found by** the independent test of the last gateway fixes.
- **Symptom:** with 2 of 6 gateways destroyed, the removal of one never ended.
- **Cause:** the other dead gateway still counted toward the replica count, and a draining node kept its replica until a running one could take it.
- **Fix:** a node that is both draining and lost gives up its replicas without a replacement. The shard has as many live voters as before, and its quorum does not grow.
- **Failed attempt:** that alone left one shard waiting, whose replacement had been planned on the other dead gateway before that was known to be down. Such a migration is now cancelled.
- **Cost:** in that state the removal takes the repair delay, so that a gateway which only restarts during its drain keeps its replicas.
- **Tests:** `TestLostNodeIsDrainedWhileTheOnlySpareNodeIsLostToo` and `TestMigrationToALostNodeIsCancelled`, on the planner.
