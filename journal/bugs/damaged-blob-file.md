# A truncated blob file made a gateway panic at every start

- **Case:** outages/10. **Found by** the independent test of the core under faults.
- **Symptom:** with a truncated or missing `raft/state/*.blob`, the gateway panicked instead of rebuilding its replicas.
- **Cause:** Pebble 2.1.7 panics while it reports that corruption.
- **Fix:** the file system that Pebble uses checks the footer of a blob file when it opens one.
- **Cost:** one more open and read for each blob file.
- **Test:** `TestOpenFindsCorruptionInDataThatNothingReads`.
