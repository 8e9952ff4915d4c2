# MinIO and SeaweedFS lost the permissions of directories

- **Cases:** admin/04, K22, retest-cluster/04. **Found by** the independent test of the operator's tools, and the run of the end-to-end tests on SeaweedFS.
- **Symptom:** on both stores `restore` could not undo a `chmod` of a directory. On MinIO it brought a removed private directory back with the permissions of its parent, with exit status 0.
  On SeaweedFS a new cluster opened every private directory.
- **Cause:** both keep one version of a marker, and SeaweedFS drops its metadata.
- **Fix:** the bucket client writes ordinary objects before it changes a marker there.

| Record | Store | Content | Reader |
|---|---|---|---|
| `.duplexfs/markers/current/HASH` | SeaweedFS | The metadata of the marker that is being written | Each HEAD of a marker without attributes |
| A version of `.duplexfs/markers/replaced/HASH` | Both | The metadata and time of the marker that is being replaced or deleted | `restore` |

- **Rejected:** one history of the markers that gateways write. It cannot show that an object client wrote another in between, so `restore` could apply wider permissions than the directory had.
  A replaced marker is known to have been current from its own time until that of its record.
- **Failed attempt:** the HEAD first read a record only once the probe had ended. A new cluster lists before that, and showed `0755` until its first scan.
- **Remainder** (gateway-fixes/01, found by the independent test of this fix): `restore` consulted the records only for the ancestors of restored keys, so a directory without a file kept `0777`. It now does for each changed marker.
- **Remainder** (a lead of the independent test of the operator's tools): on MinIO `restore` omitted each removed empty directory, with exit status 0, since only a hash named its record.
  The body of a record is now the marker's key, and `restore` ends with a pass over the records. That lists all of them, and reads each one that is newer than the requested time.
- **Remainder:** [the delete of an object client on MinIO](../bugs/restore-after-a-recursive-delete-on-minio.md).
- **Cost:** on those stores a HEAD and a PUT for each changed, moved or removed directory. On SeaweedFS one more PUT for each write of a marker, and one more HEAD for each read. The current version of a record is never removed.
- **Open:** SeaweedFS drops the attributes in an object client's marker, and neither HEAD nor GET returns them, with any of three content types (`TestKnownBugMarkerLosesItsPermissionsOnSeaweedFS`). A marker of an earlier release gets its record at the directory's next change.
  An implicit directory whose later marker has been replaced is still listed as failed.
- **Tests:** `test/stores/marker_records_test.go`. The same steps were run on MinIO and SeaweedFS themselves.

## A marker of unknown mode fails closed

The mode that an object client states for a marker on SeaweedFS cannot be read, so a marker without a record now gets `0700`, and `--unknown-marker-mode` changes that.
Every folder that a console creates there is then private until a `chmod`. The assumed mode does not count as stored: at first it did, and `restore` then gave a file `0600` without
reporting that it had guessed. It also leaves an imported directory alone while its marker is unchanged. `TestMarkerWhoseModeSeaweedFSHasDroppedIsPrivate` fails on af914e5. It ran on the mock only.
