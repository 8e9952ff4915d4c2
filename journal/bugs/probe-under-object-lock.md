# No gateway started on MinIO with a default retention

- **Case:** operations/01, a regression of [the probe of markers](undeletable-markers.md). **Found by** the independent test of the operator's tools.
- **Symptom:** each start failed with `Object is WORM protected`, also after an upgrade, which cannot be reversed.
- **Cause:** MinIO stores a marker without a version, so the probe's delete is permanent and Object Lock refuses it. The probe took that for a missing permission.
- **Fix:** a refused delete of an unversioned marker means that the store deletes no markers.
- **Cost:** on such a bucket, `rmdir` and the rename of a directory with a marker fail with `ENOTSUP`. `mkdir` and `chmod` work. Each start leaves the probe's objects until their retention ends.
- **Test:** `TestGatewayStartsIfObjectLockProtectsMarkersOnMinIO`.
