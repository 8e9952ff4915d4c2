# A rename saved the file that its source had replaced

- **Case:** K24. **Found by** the differential test, seed 70993.
- **Symptom:** the other handles of a replaced file saw the renamer's unfinished writes.
- **Cause:** the save before a rename selects handles by their last known name.
- **Fix:** it compares their inode with that of the source.
- **Cost:** one lookup before such a save.
- **Test:** `TestRenameDoesNotSaveFileThatHasLostTheSourceName`.
