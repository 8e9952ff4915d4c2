# On MinIO a save overrode a delete

- **Case:** K22. **Found by** the probe of MinIO's conditions.
- **Symptom:** a save kept the name instead of becoming a conflict copy, if a delete landed between the gateway's HEAD and its PUT. No bytes were lost.
- **Cause:** MinIO lets `If-Match` pass on a deleted key.
- **Fix:** on such a store the gateway lists the key after each overwrite. If a delete marker lies directly below its write, one command makes the file a conflict copy, and the key is deleted after that copy's export.
- **Rejected:** undoing the write in the bucket. After a crash during that step the gateway would import the delete, and lose the save.
- **Remaining:** if the gateway or that listing fails just after the write, the file keeps the name.
- **Cost:** one listing per overwrite on such a store.
- **Test:** `TestSaveThatOverridesADeleteOnMinIOBecomesAConflictCopy`.
