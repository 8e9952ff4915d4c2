# A killed writer published zeros after the old bytes

- **Case:** history/04. **Found by** the independent check of recorded histories.
- **Symptom:** `ftruncate` to a larger size and SIGKILL left `AAAA` and four zeros, or a new tail.
- **Cause:** only a change of an existing byte counted as unfinished.
- **Fix:** every change of a saved file other than a write at its end does. A never-saved file is exempt, because it has no revision that could keep the name.
- **Cost:** a killed process that preallocates and then appends leaves a conflict copy. Not measured.
- **Tests:** `TestKilledWriterThatEnlargedFileLeavesThePreviousRevision`.
