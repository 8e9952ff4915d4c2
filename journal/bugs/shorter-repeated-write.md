# A shorter write counted as the repetition of one that had timed out

- **Found by** the independent test of the mount, as a lead.
- **Symptom:** `fsync` published content that lacked most of the failed write.
- **Cause:** the handle remembered only the offset of the failed change. A write there also passed for a failed truncation.
- **Fix:** it remembers the length and the kind, and stays unsaveable until all of it is repeated.
- **Cost:** none.
- **Test:** `TestShorterWriteDoesNotRepeatWriteThatTimedOut`.
