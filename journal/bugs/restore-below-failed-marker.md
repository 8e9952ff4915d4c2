# Restore filled a directory whose marker had failed

- **Case:** tools/19. **Found by** the independent test of the operator's tools.
- **Symptom:** one `SlowDown` for a marker left its files in a directory with the default permissions.
- **Cause:** every error was final, and the files did not depend on their markers.
- **Fix:** retry a transient error for 15 s, restore directories outermost first, and fail each key below a failed one.
- **Rerun:** the script now ends with an error, because the directory that it inspects no longer appears. Its control holds.
- **Cost:** directories of different depths are no longer restored concurrently.
- **Tests:** `TestRestoreSkipsTheFilesOfADirectoryThatFails`.
