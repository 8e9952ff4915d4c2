# On SeaweedFS a racing PUT was listed below the save that it replaced

- **Case:** objects/09. **Found by** the independent test of the object side.
- **Symptom:** a slow PUT replaced an export, and another object write followed before the import. The save got no conflict copy.
- **Cause:** SeaweedFS lists versions by their start. The race check took the later write for the successor of the export.
- **Fix:** on stores other than Amazon S3 the check also reads up to 64 versions below the export. An unknown one with a later time has spanned it, so the save is kept.
- **Cost:** one more listing at the first import after a save, on those stores.
- **Test:** `TestSaveIsKeptIfThePutThatReplacedItIsListedBelowIt`.
