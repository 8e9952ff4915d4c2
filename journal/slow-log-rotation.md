# A slow log rotation dropped saved lines

- **Case:** outages/09. **Found by** the independent test of outages.
- **Symptom:** a host renamed and archived a log, was paused for 65 s, and removed it. The lines that another host had saved meanwhile were in no file.
- **Cause:** the mount sent its read position with the removal only within a minute of the read.
- **Fix:** the minute excludes the time in which the host has no lease, or a change has waited for over 1 s.
- **Failed attempt:** no time limit. Then `rm -r` left a conflict copy at any time after a `sed -i`, a read and an append (retest-mount/04).
- **Not done:** after a restart of the mount, 4,096 later renames, or a minute's delay of the program itself, the removal acts as on a local file system.
- **Cost:** such a needless copy is possible for longer on a host whose changes are slow.
- **Tests:** `TestLogRotationWhoseHostIsPausedForOneMinuteKeepsLines`, `TestRemovalOneMinuteAfterRenameAndReadLeavesNoCopy`.
