# `drain` failed because of a stuck import

- **Case:** tools/14. **Found by** the independent test of the operator's tools.
- **Symptom:** with one key that could not be imported, `drain` took an export that was only delayed for a stuck one, and failed.
- **Cause:** it compared the export backlog with the number of all stuck keys. By the code, the same comparison let it skip one race window per stuck key.
- **Fix:** each shard counts the marks and the unconfirmed saves in the records of its stuck keys.
- **Cost:** one more request per shard and poll, while any key is stuck.
- **Test:** `TestDrainFailsForAStuckExportAndNotForAStuckImport`.

## A stuck race check

- **Case:** runbook/09. **Found by** the independent test of the runbooks.
- **Symptom:** a PUT raced with an export while the store throttled that key. Once the key was stuck, `drain` succeeded, and a new cluster had no conflict copy of the save.
- **Cause:** `drain` stopped waiting for the unconfirmed saves of stuck keys, but failed only for their exports.
- **Fix:** it fails for those saves too, and names a key and its cause.
- **Cost:** `drain` also fails if that key had no race, until the store answers for it.
- **Test:** `TestDrainFailsWhileTheRaceCheckOfASaveIsStuck`.
