# A moved private directory was restored as a public one

- **Case:** procedures/05. **Found by** the independent test of the operator's procedures.
- **Symptom:** a directory that had inherited `0700` was moved to a public parent and removed. `restore` brought it back as `root 0755`.
- **Cause:** the rename exported no marker, so the bucket never had those permissions.
- **Fix:** before such a rename returns, the gateway schedules a marker if the new parent would expose the directory. The [check](unstored-permissions.md) 10 s later covers a failure.
- **Cost:** one query per component of the new path, for the move of a directory without permissions of its own.
- **Test:** `TestRestoreKeepsTheInheritedPermissionsOfAMovedDirectory`.
