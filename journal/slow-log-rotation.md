# A slow log rotation dropped saved lines

- **Case:** outages/09. **Found by** the independent test of outages.
- **Symptom:** a host renamed and archived a log, was paused for 65 s, and removed it. The lines that another host had saved meanwhile were in no file.
- **Cause:** the mount sent its read position with the removal only within a minute of the read.
- **Fix:** the time limit is gone. A restart of the mount, or 4,096 later renames, still drops the position; the removal then acts as on a local file system.
- **Cost:** the removal of a file that a host renamed and read long ago leaves a conflict copy of what was appended since.
- **Test:** `TestLogRotationThatTakesOverOneMinuteKeepsLines`.
