# An upload that spanned 33 deletes of its key was dropped

- **Case:** sync/18, connectors/15. **Found by** the independent tests of synchronization and of the connectors.
- **Symptom:** a program removed and created a name 33 times during a multipart upload of it. The upload got no conflict copy.
- **Cause:** it ranks below the first delete marker, and the record knew only the last 32 as its own.
- **Fix:** a deletion is kept until two generations have passed in which no upload of the key was seen. Taking every unknown marker for the gateway's would have restored old uploads at each scan. Above 16,384 deletions the middle one is evicted, so that a forgotten upload cannot grow the record without bound.
- **Cost:** about 25 bytes in the record for each delete of the last 30 minutes, computed and not measured.
- **Tests:** `TestUploadThatSpansManyDeletesIsKept`, `TestDeletionIsKeptUntilTwoGenerationsPassWithoutAnUpload`.
