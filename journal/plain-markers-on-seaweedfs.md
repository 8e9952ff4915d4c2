# On SeaweedFS, markers hid histories and `restore` opened files

**Found by** the independent test of the operator's tools.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| admin/08 | Below a marker without a content type, a racing save had no conflict copy, `history` had one version, and a new cluster opened a private file | The store lists that marker in the history of each key of its directory, and the scan ended at it | The scan omits such a marker |
| admin/09 | A restored file that had inherited `0640` got `0644` | The store drops a marker's metadata, so `restore` took the permissions of the root | Below such a marker it uses the directory's present permissions. A marker that is newer than the requested time is reported as failed |

- **Remainder** (retest-cluster/04): the present permissions exposed a file whose directory had been opened since. Below a marker that is newer than the file, the copy now gets no attributes,
  and so keeps those of the file that it replaces. Test: `TestRestoreKeepsAFilePrivateInAnOpenedDirectoryOnSeaweedFS`.
- **Open:** a file that was also deleted inherits the wider permissions, and so does one whose directory's `chmod` is not exported yet.
- **Cost:** one HEAD for each restored key and ancestor, on MinIO and SeaweedFS.
- **Tests:** `TestPlainMarkerHidesNoVersionOnSeaweedFS`, `TestRestoreKeepsAFilePrivateOnSeaweedFS`.
