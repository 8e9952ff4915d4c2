# A lock did not take a handle out of its conflict copy once the file was removed

- **Case:** K24. **Found by** the differential test, seeds 70019 and 71933.
- **Symptom:** under the lock the handle still read, and saved to, its copy.
- **Cause:** before a removal, the host kept the file's last revision only for handles without a copy.
- **Fix:** it keeps it for those too.
- **Cost:** one request before such a removal.
- **Test:** "lock leaves the conflict copy of a removed file" in `TestShrunkProgramsPass`.
