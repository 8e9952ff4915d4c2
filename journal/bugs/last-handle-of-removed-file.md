# The last handle of a removed file skipped a save that had lost a race

- **Case:** K24. **Found by** the differential test, seed 71533.
- **Symptom:** after a lock, the handle read a mix of its own unlocked write and that of a closed handle.
- **Cause:** a removed file's save was skipped if no other handle could read it. The changes stayed unsaved, and the lock moved them to the newer revision.
- **Fix:** a handle that is behind the newest revision, or has lost a race, is saved too, so it loses the race as it does beside an open handle.
- **Cost:** none.
- **Test:** "lock does not mix the last handle of a removed file with an earlier save" in `TestShrunkProgramsPass`.
