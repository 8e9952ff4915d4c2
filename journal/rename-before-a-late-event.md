# A directory rename before a late event leaves a private file open

- **Case:** retest-sync/04, which is open. **Found by** the independent retest of the bucket synchronization.
- **Symptom:** a PUT with mode `0600` has a late event, and a PUT without attributes is imported first. If a program renames the directory before that event, the file stays `root 0644`.
- **Cause:** the [correction](skipped-permissions.md) finds the file by the key of the event, which it has left. The copy of the move states `0644`, and has no older version.
- **Considered, not built:** following the event to the file needs a record of the new key for each moved one. The export of a move could instead search the former key above
  `EntrySync.PermissionBase`, and correct the entry before its copy. That is the likelier fix. It adds a version listing for each moved object that was imported without permissions, and a change of the entry during its export.
- **Test:** `TestKnownBugDirectoryRenameBeforeALateEventLosesPermissions`.
