# A strict call returned before the bucket had its change

- **Case:** clients/09, clients/10. **Found by** the independent test of the clients.
- **Symptom:** after `close` on a strict mount, the API returned old bytes for the other hard links of the file, and for a file that the append timer had saved.
- **Cause:** a save waited for one key only, and only the call that sent the save waited.
- **Fix:** the gateway waits for each name of the inode. A handle remembers a save that is not known to be exported, and its next `fsync`, unlock or `close` waits for it.
- **Cost:** those waits, on strict mounts only.
- **Tests:** `TestStrictSaveIsInBucketUnderEachHardLink`, `TestStrictCloseWaitsForTheExportOfAnAppendThatTheTimerSaved`.
