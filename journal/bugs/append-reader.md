# An appender's reads mixed two revisions

- **Case:** append-reader. **Found by** the independent review of the checks, with seed 3971 of the differential invariants.
- **Symptom:** a handle with `O_RDWR | O_APPEND` read half of a file. Another host rewrote or truncated the file, and the handle appended.
  Its next read returned the rest of the newer revision, although the program had neither locked nor saved. The stored file was correct.
- **Cause:** a merged save of appends moved the handle to the merged revision, also if the mount itself had started that save.
- **Fix:** if its appends are merged into a rewrite, a handle that has been read keeps its content until its program saves or locks.
  The mount holds those appends in memory. Beyond 512 KiB of inline bytes, or at a multiple of 1,024 extents, it frees them, and reads fail with `EIO` until then.
- **Cost:** while a handle keeps such content, each append waits for the save of the previous one.
- **Tests:** `TestTimerSaveKeepsTheSnapshotOfAnAppenderThatReads`, `TestAppenderThatExceedsItsSnapshotLimitCannotReadBeforeItsSave`.
