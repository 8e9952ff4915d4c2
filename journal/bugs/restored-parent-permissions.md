# A restored parent directory had its last permissions

- **Case:** tools/02. **Found by** the independent test of the operator's tools.
- **Symptom:** `restore job/doc` put a private file into a directory with the owner and mode of a later user of that name.
- **Cause:** the last marker before the delete was taken, whatever the requested time.
- **Fix:** take the marker of that time. Without one, or with `--version`, take the last marker that coexisted with the restored version.
- **Cost:** one version listing per directory and page.
- **Tests:** `TestRestoreGivesADeletedParentItsPermissionsOfThatTime`.
