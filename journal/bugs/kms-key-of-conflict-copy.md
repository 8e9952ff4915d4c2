# A conflict copy got the KMS key of an old version

- **Case:** late-sync/01, a regression of 01bd61b. **Found by** the independent test of the last sync fixes.
- **Symptom:** a temporary file that lost its rename was encrypted with a KMS key that only an old version of the name had.
- **Cause:** the versions were merged newest first, and the later of two equally specific settings has precedence.
- **Fix:** they are merged oldest first. It has no cost.
- **Test:** `TestConflictCopyTakesTheNewestKMSKey`.
