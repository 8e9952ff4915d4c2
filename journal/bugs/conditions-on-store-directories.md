# Conditional writes failed on the stores' own directories

- **Cases:** among clients/18, clients/19, clients/20 and upgrade/04. **Found by** the independent tests of clients and of upgrades, and again by a run on both stores.
- **Symptom:** on MinIO with SSE-S3 the `chmod` of a directory was a stuck key. On SeaweedFS so was a file with the name of an emptied prefix.
- **Cause:** MinIO compares `If-Match` with the encrypted ETag of a marker, which only HEAD reports. On SeaweedFS `If-None-Match` fails on a directory.
- **Fix:** a marker gets the ETag of its listing. If HEAD shows that the condition holds, the write is repeated on condition of the store's own ETag.
- **Cost:** one HEAD after each failed condition, on those stores.
- **Tests:** `TestChangesOfAnEncryptedMarkerAreExportedOnMinIO`, `TestFileTakesTheNameOfAnEmptiedPrefixOnSeaweedFS`.
