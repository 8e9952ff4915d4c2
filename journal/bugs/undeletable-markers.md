# Directory removals stayed pending on SeaweedFS

- **Case:** K22. **Found by** the run of the end-to-end tests on SeaweedFS 4.18.
- **Symptom:** after `rmdir` or the rename of a directory, its marker was a stuck key for good.
- **Cause:** in a versioned bucket SeaweedFS adds a delete marker but keeps serving the directory marker. A conditional delete takes over 12 s, and a delete by version id fails if any version is below the marker.
- **Fix:** no request can delete it, so the probe detects such a store and both calls fail with `ENOTSUP` if the subtree has a marker. A pending delete fails at once with the cause, outside any batch.
- **Cost:** those calls, on that store. Four more requests at each start on Amazon S3.
- **Tests:** `TestRemovalOfAMarkerIsRefusedOnSeaweedFS`.
