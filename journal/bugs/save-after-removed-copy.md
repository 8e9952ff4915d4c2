# Saves vanished after `rm` of their conflict copy

- **Case:** mount/13. **Found by** the independent test of the mount.
- **Symptom:** every later `fsync` of the losing handle returned 0 and stored nothing.
- **Cause:** the rule that discards saves to a file that the same host removed also applied to a copy, which the program never opened.
- **Fix:** such a save has `SurvivesRemoval`, and makes a new copy, unless the host has removed the original too.
- **Failed attempt:** keeping the saves of every process that is unrelated to the remover. Its handles then no longer shared the removed file with the others on the host: readers missed appends and lock holders
  missed each other's writes, which four programs of the differential test forbid. So `rm` of the opened file by any process on the host still discards later saves, as on a local file system.
- **Cost:** a daemon that keeps writing makes a new copy after each `rm`. Not measured.
- **Tests:** `TestSaveAfterRemovalOfItsConflictCopyMakesAnother`.
