# The append timer advanced another handle during its read

- **Case:** K24. **Found by** the independent review of the checks, with seed 3996 of the differential invariants, which failed in about 1 of 200 runs.
- **Symptom:** a process truncated a file and appended to it. A read through its other `O_RDWR` handle ended early or mixed both revisions.
- **Cause:** the save by the append timer counted as a save of the process, which its writable handles follow at once.
- **Fix:** a handle that has been read follows such a rewrite only at the appender's next `fsync`, unlock or close.
- **Cost:** a write through that handle before then makes a conflict copy, as it does before the timer fires.
- **Test:** `TestTimerSaveOfARewriteDoesNotAdvanceAReaderOfItsProcess`.
