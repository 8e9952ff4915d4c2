# `restore` reported success for directories that kept later permissions

**Found by** the independent test of the operator's tools.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| admin/04 | On MinIO a directory kept `0777`, with exit status 0 | MinIO keeps one version of a marker, and a missing version counted as unchanged. An expired one did too | The directory is reported as failed. The keys below it are still restored. [Records of markers](../decisions/marker-records.md) now bring the mode back |
| admin/07 | A removed implicit directory came back with the owner and mode of a later `chmod` | Its last marker was undeleted | It gets a marker with the permissions that it had inherited |

- **Regression** (retest-cluster/03): the delete of a marker that never existed looks like an expired marker, and failed every run. A history of only delete markers is no longer reported,
  so an expired marker of a removed directory is not either. Test: `TestRestoreSucceedsAfterADeleteOfAnAbsentMarker`.
- **Second regression** (late-sync/04, found by the independent test of the late sync changes): that fix first ignored each history that began with a delete marker, and each directory whose ancestor's marker was unknown.
  Both kept a later `0777` with exit status 0, and are reported again. The first also gets its inherited permissions, unless those are wider. Test: `TestRestoreReportsAnOpenedDirectoryAfterADeleteOfAnAbsentMarker`.
- **Cost:** `restore` exits with status 1 for each directory whose marker of that time is gone, also if its permissions are the same.
- **Tests:** `TestRestoreReportsADirectoryWhoseMarkerHasExpired`, `TestRestoreOfARemovedDirectoryIgnoresItsLaterMarker`.
