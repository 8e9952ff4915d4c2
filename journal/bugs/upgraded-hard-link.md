# A hard link of cluster version 2 became unreadable

- **Case:** operations/04, the remainder of sync/23. **Found by** the independent test of the operator's tasks.
- **Symptom:** after an upgrade, each read of a link failed with `EIO` once the noncurrent version of another name had expired. Its own object was intact.
- **Cause:** version 2 left extents that refer to the version of another name, and only a failed export corrected them.
- **Fix:** the decoder of an entry makes each extent that its own object holds refer to that object. No migration is needed.
- **Cost:** one comparison for each extent of a decoded entry.
- **Tests:** `TestLinkOfClusterVersion2RefersToItsOwnObject`, and `TestHardLinkOfVersion2OutlastsTheVersionsOfItsFormerName` on a data directory that 02de6a0 wrote.
