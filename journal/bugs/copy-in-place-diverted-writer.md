# A copy in place sent an open writer to a conflict copy

- **Case:** apps/08. **Found by** the independent test of ordinary programs.
- **Symptom:** a service set user metadata with `CopyObject`. Each later save of an open appender went to a conflict copy, and `tail -f` stopped.
- **Cause:** the import made a revision that counted as a rewrite by an object client.
- **Fix:** an import with the ETag and size of the entry's object keeps `AppendBase`, and records that it changed no byte. Appends merge across it.
- **Limits:** a copy with another ETag, as of a multipart or KMS object, still counts as a write.
- **Failed attempt:** to apply any save from the revision just before the copy. A mount forces a conflict by sending that very base, so a lost update replaced the file (retest-mount/05, found by the independent retest of the mount).
- **Fix, for other saves:** a save now says whether its base is [exact](disowned-save.md). If so, it applies when only such imports have followed. They also no longer count as a PUT that a reader has missed.
- **Cost:** one more field in each entry.
- **Tests:** `TestAppenderAndFollowerContinueAfterACopyInPlace`, `TestWriterContinuesAfterACopyInPlace`, `TestWriterLosesToASaveBeforeACopyInPlace`, `TestRewriteOfUnreadAppendLosesItsRaceAfterACopyInPlace`.
