# A copy in place sent an open writer to a conflict copy

- **Case:** apps/08. **Found by** the independent test of ordinary programs.
- **Symptom:** a service set user metadata with `CopyObject`. Each later save of an open appender went to a conflict copy, and `tail -f` stopped.
- **Cause:** the import made a revision that counted as a rewrite by an object client.
- **Fix:** an import with the ETag and size of the entry's object keeps `AppendBase`, and records that it changed no byte. Appends merge across it, and any save from the revision just before it applies.
- **Limits:** a copy with another ETag, as of a multipart or KMS object, still counts as a write. So do two copies in a row, for a save that is not an append.
- **Cost:** one more field in each entry.
- **Test:** `TestOpenHandlesContinueAfterACopyInPlace`.
