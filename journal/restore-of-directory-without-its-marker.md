# `restore` reported success for directories that kept later permissions

**Found by** the independent test of the operator's tools.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| admin/04 | On MinIO a directory kept `0777`, with exit status 0 | MinIO keeps one version of a marker, and a missing version counted as unchanged. An expired one did too | The directory is reported as failed. The keys below it are still restored |
| admin/07 | A removed implicit directory came back with the owner and mode of a later `chmod` | Its last marker was undeleted | It gets a marker with the permissions that it had inherited |

- **Regression** (retest-cluster/03): the delete of a marker that never existed looks like an expired marker, and failed every run. A history that begins with a delete marker is no longer reported,
  so an expired marker of a removed directory is not either. Test: `TestRestoreSucceedsAfterADeleteOfAnAbsentMarker`.
- **Cost:** `restore` exits with status 1 for each directory whose marker of that time is gone, also if its permissions are the same.
- **Tests:** `TestRestoreReportsADirectoryWhoseMarkerHasExpired`, `TestRestoreOfARemovedDirectoryIgnoresItsLaterMarker`.
