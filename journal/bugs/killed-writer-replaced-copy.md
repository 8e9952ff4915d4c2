# A killed writer replaced the copy of its confirmed save

- **Case:** mount/06, sync/13. **Found by** the independent tests of the mount and of the synchronization.
- **Symptom:** a PUT had moved a save to a conflict copy. The half-written update of the killed process then overwrote that copy.
- **Cause:** a save whose base was displaced continues in that copy, and the gateway did not exempt unfinished saves.
- **Fix:** from cluster version 3, an unfinished save always makes its own copy.
- **Cost:** one more copy in that case.
- **Tests:** `TestKilledWriterLeavesTheConflictCopyOfItsEarlierSave`.
