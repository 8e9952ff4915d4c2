# `drain` failed because of a stuck import

- **Case:** tools/14. **Found by** the independent test of the operator's tools.
- **Symptom:** with one key that could not be imported, `drain` took an export that was only delayed for a stuck one, and failed.
- **Cause:** it compared the export backlog with the number of all stuck keys. By the code, the same comparison let it skip one race window per stuck key.
- **Fix:** each shard counts the marks and the unconfirmed saves in the records of its stuck keys.
- **Cost:** one more request per shard and poll, while any key is stuck.
- **Test:** `TestDrainFailsForAStuckExportAndNotForAStuckImport`.
