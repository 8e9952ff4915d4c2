# A directory could not be listed while the probe failed

- **Case:** late-sync/07, a regression of c0f75c9. **Found by** the independent test of the last sync fixes.
- **Symptom:** after a restart on a full MinIO or SeaweedFS, `ls` of a directory with an emptied subdirectory blocked for 61 s and failed with `EIO`.
- **Cause:** [each empty listing before the probe](listing-before-probe.md) was an error, and the probe needs writes.
- **Fix:** before the probe a prefix counts as empty if one untruncated version listing has only noncurrent versions and delete markers of it, and no marker has it.
  A probed client requires the same evidence from SeaweedFS.
- **Rejected:** keeping each such prefix, which would import a directory that does not exist.
- **Second fix:** that evidence is missing for a large prefix, and no truncated page was trusted either. The data directory now keeps the result of the last probe, which
  only listings use until the next one ends. A store that is replaced behind the same endpoint is listed by its predecessor's rules for that time.
- **Open:** on a gateway that has never probed the bucket, the listing still fails until the probe ends if the prefix has over 500 versions, has none, or has a current key that ListObjectsV2 omits.
  `TestKnownBugSubdirectoryWithManyDeletedKeysFailsAListingBeforeTheProbe` shows the first.
- **Cost:** before the probe, one version listing for each emptied prefix, and two listings for it and each of its subdirectories.
- **Tests:** `TestListingAfterARestartNeedsNoProbe`, `TestEmptiedSubdirectoryIsOmittedBeforeTheProbe`, `TestSubdirectoryWithACurrentVersionIsNotOmittedBeforeTheProbe`, on a mock of the store.

On real processes the open case is a wait and no error: the mount repeats the call, and it succeeds once the probe has ended. `TestListingOfManyDeletedKeysWaitsForTheFirstProbe` passes on af914e5 too,
so nothing was changed. The call fails only if the store accepts no write for the mount's whole timeout.
