# fstat missed the save at the close of a lock file

- **Case:** K24. **Found by** the independent review of the checks, with seed 1187 of the differential test.
- **Symptom:** a close ended a `flock` and saved a guarded handle. Another writable handle of that process kept the old size for up to 20 ms.
- **Cause:** that save continues after the close has returned, and the kernel answered from cached attributes.
- **Fix:** the close invalidates them, so the next use is a request, which waits for the save.
- **Cost:** one notification for each such handle.
- **Test:** "fstat follows the save at the close of a lock file" in `TestShrunkProgramsPass`.
