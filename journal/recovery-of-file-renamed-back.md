# `recover` opened an imported file that had been renamed away and back

- **Case:** retest-cluster/05. **Found by** the independent retest of the cluster.
- **Symptom:** a PUT had inherited `0600`. It was renamed and renamed back before an export, and its directory was opened. After `recover` it had `0644`.
- **Cause:** an entry with a file-side author is assumed to have its permissions in its export, and these renames need none.
- **Fix:** `recover` checks every file whose content is an import, whatever its author.
- **Not covered:** by the code, the periodic permission check skips such a file too.
- **Cost:** one HEAD for each such private file.
- **Test:** `TestRecoveryKeepsThePermissionsOfAnObjectThatWasRenamedBack`.
