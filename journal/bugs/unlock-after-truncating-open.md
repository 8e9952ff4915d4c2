# An unlock did not save a truncation by `O_TRUNC`

- **Case:** locks/08. **Found by** the independent test of the locks.
- **Symptom:** the next holder read the old content of a queue that the first had emptied.
- **Cause:** the open truncated without recording a use under the lock, or a writer.
- **Fix:** it records both, as `ftruncate` does.
- **Cost:** one save at that unlock.
- **Tests:** `TestUnlockSavesTruncationByOpen`.
