# On MinIO, restore created a directory that the store does not list

- **Case:** tool-changes/04, a regression of 5bf3e02. **Found by** the independent test of the changes to the operator's tools.
- **Symptom:** after `rmdir out`, a file took that name, and `restore` recreated the directory with exit status 0.
  A save below it succeeded, and so did `drain`, but no listing had the key, and a new cluster lacked the file.
- **Cause:** MinIO lists nothing below a key that has versions. `mkdir` refuses such a name, but the pass over the [marker records](../decisions/marker-records.md) did not check it.
- **Fix:** that pass makes the check of `mkdir` for the directory and its ancestors, which can be implicit. A refused directory is listed as failed, also in a dry run.
  The ancestors of a restored file are not checked, since a failed directory would stop the restore of that file.
- **Cost:** on MinIO, one listing for each path component of a removed empty directory.
- **Test:** `TestRestoreRefusesADirectoryThatWouldNotBeListedOnMinIO`.
