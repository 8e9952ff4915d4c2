# On SeaweedFS, markers hid histories and `restore` opened files

**Found by** the independent test of the operator's tools.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| admin/08 | Below a marker without a content type, a racing save had no conflict copy, `history` had one version, and a new cluster opened a private file | The store lists that marker in the history of each key of its directory, and the scan ended at it | The scan omits such a marker |
| admin/09 | A restored file that had inherited `0640` got `0644` | The store drops a marker's metadata, so `restore` took the permissions of the root | Below such a marker it uses the directory's present permissions. A marker that is newer than the requested time is reported as failed |

- **Remainder** (retest-cluster/04): the present permissions exposed a file whose directory had been opened since. Below a marker that is newer than the file, the copy then got no attributes,
  and so kept those of the file that it replaced. Test: `TestRestoreKeepsAFilePrivateInAnOpenedDirectoryOnSeaweedFS`.
- **Regression** (late-sync/05, found by the independent test of the late sync changes): that gave private bytes the file's later `0644`. On each store, a file whose inherited permissions are unknown now gets the intersection
  of its last stored ones and the directory's present ones. If the two differ, that run lists it as failed. Test: `TestRestoreMakesAnOpenedFilePrivateInAChangedDirectoryOnSeaweedFS`.
- **Second remainder** (retest-cluster/04): a file that was deleted without an edit, or opened together with its directory, inherited the wider permissions with exit status 0.
  The bucket does not tell it from one that was always public, so each file with unknown permissions now gets at most `0600`, and is listed as failed. A public one then needs a `chmod`.
  A history of only delete markers still counts as no marker, since consoles delete markers that never existed. Test: `TestRestoredFileInheritsNothingFromAnOpenedDirectoryOnSeaweedFS`.
- **Cost:** one HEAD for each restored key and ancestor, on MinIO and SeaweedFS.
- **Tests:** `TestPlainMarkerHidesNoVersionOnSeaweedFS`, `TestRestoreKeepsAFilePrivateOnSeaweedFS`.
