# A directory rename before a late event left a private file open

- **Case:** retest-sync/04. **Found by** the independent retest of the bucket synchronization.
- **Symptom:** a PUT with mode `0600` had a late event, and a PUT without attributes was imported first. If a program renamed the directory before that event, the file stayed `root 0644`.
- **Cause:** the correction looked for the file at the key of the event, which it had left. The copy of the move stated `0644`, and had no older version.
- **Fix and cost:** the import itself [reads the versions that it skips](skipped-permissions.md).
- **Rejected:** a search during the export of the move. The file would have been open until then.
- **Test:** `TestDirectoryRenameBeforeALateEventKeepsPermissions`.
