# An appender's reads mix two revisions (open)

- **Case:** append-reader. **Found by** the independent review of the checks, with seed 3971 of the differential invariants.
- **Symptom:** a handle with `O_RDWR | O_APPEND` reads half of a file. Another host rewrites or truncates the file, and the handle appends.
  Its next read returns the rest of the newer revision, although the program has neither locked nor saved. The stored file is correct.
- **Cause:** a merged save of appends moves the handle to the merged revision, also if the mount itself has started that save.
- **Fix:** not attempted.
- **Test:** `TestKnownBugTimerSaveAdvancesAnAppenderBetweenItsReads`.
