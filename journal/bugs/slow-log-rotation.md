# A slow log rotation dropped saved lines

- **Case:** outages/09. **Found by** the independent test of outages.
- **Symptom:** a host renamed and archived a log, was paused for 65 s, and removed it. The lines that another host had saved meanwhile were in no file.
- **Cause:** the mount sent its read position with the removal only within a minute of the read.
- **Fix:** the minute excludes the time in which the host has no lease, or a change has waited for over 1 s.
- **Failed attempt:** no time limit. Then `rm -r` left a conflict copy at any time after a `sed -i`, a read and an append (retest-mount/04).
- **Fix, for a program that itself waits for a minute:** the removal also carries the shortest older position, unless the remover has just read the file. The gateway uses it if a handle that
  opened another name has written since. That writer cannot know of the rename, whereas the append after `sed -i` opens the new name.
- **Not done:** after a restart of the mount or 4,096 later renames, the removal acts as on a local file system. A file forgets its older positions when it has a 17th reader.
- **Cost:** such a needless copy is possible for longer on a host whose changes are slow, and at any time if a daemon has kept writing to a renamed log after someone read it. One field in each entry.
- **Tests:** `TestLogRotationWhoseHostIsPausedForOneMinuteKeepsLines`, `TestLogRotationThatWaitsOneMinuteKeepsLines`, `TestRemovalOneMinuteAfterRenameAndReadLeavesNoCopy`.
