# A late event no longer closed a group-writable file

- **Case:** retest-sync/06, a regression of the fix of retest-sync/01. **Found by** the independent retest of the bucket synchronization.
- **Symptom:** a PUT with mode `0660`, whose event was late, and a PUT without attributes left a `root 0644` file for good.
- **Cause:** a late event can name a version from before a `chmod` that no version states. So the correction was dropped if it granted any access, such as the group's write bit.
- **Fix:** an import without permissions records `EntrySync.PermissionBase`: the version after which only imports have changed the entry. The versions above it apply as they would have in order.
  Each `chmod`, `chown` and export clears it, also a `chmod` to the same mode.
- **Rejected:** the intersection of both permissions, which is neither what the PUT stated nor what the `chmod` set. Correcting only inherited permissions would miss a file that a program has created.
- **Cost:** a field of cluster version 3, which holds a version id for an overwritten file. A correction that grants access searches the older versions twice.
- **Tests:** `TestLateEventRestoresAGroupWritableMode`, `TestLateEventRevertsNoChmodToTheSameMode`.

[A listing at each import](skipped-permissions.md) has replaced this fix.
