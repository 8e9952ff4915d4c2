# `recover` opened an imported file that had been renamed away and back

- **Case:** retest-cluster/05. **Found by** the independent retest of the cluster.
- **Symptom:** a PUT had inherited `0600`. It was renamed and renamed back before an export, and its directory was opened. After `recover`, or `drain` and a new cluster, it had `0644`.
- **Cause:** an entry with a file-side author is assumed to have its permissions in its export, and these renames need none.
- **Fix:** `recover` checks every file whose content is an import, whatever its author. `drain` and the periodic check do so unless another change awaits its export.
- **Cost:** one HEAD in each check for each private import that a program has renamed or changed the mode of.
- **Tests:** `TestRecoveryKeepsThePermissionsOfAnObjectThatWasRenamedBack`, `TestObjectThatIsRenamedBackKeepsItsInheritedPermissions`.
