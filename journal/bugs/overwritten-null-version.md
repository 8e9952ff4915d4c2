# A PUT over the version null was never imported

- **Case:** connectors/01, sync/17. **Found by** the independent tests of synchronization and of the connectors.
- **Symptom:** after a PUT while versioning was suspended, the two sides differed for good. On MinIO a PUT of a directory marker never changed its mode.
- **Cause:** such writes reuse the id `null`, and imports, lookups and the scan compared only ids.
- **Fix:** they also compare the ETag of that id, and no event for it counts as known. With an equal ETag, stated permissions that differ from those of a clean entry are imported. Stored ids are unchanged, so no record needs a conversion.
- **Cost:** one HEAD for each event of a `null` version, and for each `null` directory marker in each comparison of its directory. Not measured.
- **Tests:** `TestWritesOverTheNullVersionAreImported`, `TestListingFindsWritesOverTheNullVersion`.
