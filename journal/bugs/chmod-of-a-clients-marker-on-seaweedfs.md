# On SeaweedFS, a `chmod` of a directory with a client's marker never reached the bucket

- **Found by** an independent tester (a model).
- **Symptom:** a client PUT `medical/`, and root gave it to a user with `0700`. `drain` succeeded. After `recover`, or in a
  new cluster, the directory was root's and had `--unknown-marker-mode`.
- **Cause:** the export starts from the metadata of the old marker, whose mode is flagged as assumed. The flag outlasted
  the real attributes, so no record was written, and SeaweedFS drops the marker's own metadata.
- **Fix:** `Metadata.SetAttributes` clears the flag. `drain` and `recover` no longer take an assumed mode for the
  directory's, which also repairs a directory that an earlier release has left so.
- **Cost:** the PUT of the record, as for any other marker.
- **Test:** `TestNewClusterHasTheChmodOfAClientsMarkerOnSeaweedFS`. The tester's steps were repeated on SeaweedFS itself.
  The repair of an earlier release's directory has no test.
