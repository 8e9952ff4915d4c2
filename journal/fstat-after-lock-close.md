# fstat missed the save at the close of a lock file

- **Case:** K24. **Found by** reading the code for seed 1187 of the differential test.
- **Symptom:** a close ended a `flock` and saved a guarded handle. Another writable handle of that process kept the old size for up to 20 ms.
- **Cause:** that save continues after the close has returned, and the kernel answered from cached attributes.
- **Fix:** the close invalidates them, so the next use is a request, which waits for the save.
- **Cost:** one notification for each such handle.
- **Test:** "fstat follows the save at the close of a lock file" in `TestShrunkProgramsPass`.
- **Open:** seed 1187 itself still fails. If another thread began the guarded rewrite without a lock, the unlock first [waits for it](unlock-in-another-task.md)
  for about 250 ms. Calls on the host do not wait for that save, because that would block the rewriting thread, so they see the previous revision meanwhile.
  No fix was attempted. See `TestKnownBugUnlockByCloseSavesRewriteOfAnotherThreadLate`.
