# Appends vanished after a rotation on the same host

- **Case:** history/13. **Found by** the independent check of recorded histories.
- **Symptom:** lines that `fsync` had acknowledged after the removal of the rotated log were in no file.
- **Cause:** the rename marked only the appenders that were open then and had a non-empty snapshot. The mark also expired a minute after the last read, and did not cover a removal by `rename`.
- **Fix:** the size no longer matters, and a reader of the renamed file marks the appenders whose open ended after the rename began. The mark stays on the handle, whose saves have `SurvivesRemoval`.
- **Cost:** an unrelated appender makes a conflict copy after a rename and a removal, even if nobody read the file. Not measured.
- **Tests:** `TestLogRotationKeepsLinesOfAppenderThatOpenedAnEmptyLog`.
