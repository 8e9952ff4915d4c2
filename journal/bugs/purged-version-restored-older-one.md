# Deleting a noncurrent version brought a removed file back

- **Case:** core/06. **Found by** the second independent test of the core.
- **Symptom:** after a client deleted the last version of an unlinked file by id, an older multipart version got the name back.
- **Cause:** any other version directly below the gateway's marker passed for an upload that the marker had shadowed.
- **Fix:** it gets the name only if the deleted version is still below it. Otherwise the order is unknown, so it still becomes a conflict copy.
- **Cost:** one more listing before a restore.
- **Tests:** `TestPermanentDeleteOfTheLastVersionGivesNoOlderOneItsName`.
