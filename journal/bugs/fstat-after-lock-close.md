# fstat missed the save at the close of a lock file

- **Case:** K24. **Found by** reading the code for seed 1187 of the differential test.
- **Symptom:** a close ended a `flock` and saved a guarded handle. Another writable handle of that process kept the old size for up to 20 ms.
- **Cause:** that save continues after the close has returned, and the kernel answered from cached attributes.
- **Fix:** the close invalidates them, so the next use is a request, which waits for the save.
- **Cost:** one notification for each such handle.
- **Test:** "fstat follows the save at the close of a lock file" in `TestShrunkProgramsPass`.

Seed 1187 itself had a second cause. If another thread began the guarded rewrite without a lock, the unlock first [waits for it](unlock-in-another-task.md)
for about 250 ms. No call on the host waited for that save, because that would block the rewriting thread, so each saw the previous revision meanwhile.

- **Fix:** only the calls through the rewritten handle are exempt from the wait.
- **Cost:** other calls on that file wait up to 250 ms. If the rewriting task itself makes one, such as a `stat` by path, the unlock then publishes what it has written so far.
- **Tests:** the two programs "... follows the save of another thread's rewrite at the close of a lock file" in `TestShrunkProgramsPass`.
