# An unlock of a removed file caused a warning every 20 s

- **Case:** history/04. **Found by** the independent check of recorded histories.
- **Symptom:** the mount logged "open files could not be pinned" until its end, with no file open. No data was affected.
- **Cause:** the unlock stored holds on the chunks of its base. After a local save, those include the empty reference of a segment, whose release always failed.
- **Fix:** the unlock skips such a reference, as the periodic pin does.
- **Cost:** none.
- **Test:** `TestUnlockOfRemovedFileLeavesNoChunkToPin`.
