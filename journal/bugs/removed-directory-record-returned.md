# A directory record that a gateway had removed returned

- **Found by** the test suite: `TestRestoreBringsBackADeletedTreeWithItsAttributes` failed once on a loaded machine.
- **Symptom:** `restore` reverted a directory that it had just restored, and the log blamed another program for a delete.
- **Cause:** the repair of deleted records assumed that no gateway deletes below `.duplexfs/permissions/`. A gateway removes
  a directory record there once its marker is exported. The repair brought it back, so a new cluster would have applied outdated permissions.
- **Fix:** the repair reads the deleted version, and leaves a directory record deleted.
- **Rejected:** overwriting the record with an empty one. The previous release reads that as mode 0.
- **Cost:** a HEAD for each delete. A mirror that deletes a directory record while its marker is pending is not undone.
- **Tests:** `TestRemovalOfADirectoryRecordIsNotUndone`. `deletePermissionRecords` in the tests of `restore` raced with the repair, and now deletes by version.
