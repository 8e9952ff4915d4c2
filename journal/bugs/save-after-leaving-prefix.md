# A --prefix host lost its edit of a file that was moved out

- **Case:** guards/21. **Found by** the review of guards/03.
- **Symptom:** another host moved a file, or its directory, out of the prefix of a host that was editing it. `fsync` and `close` gave `EACCES`, and the edit was in no file.
- **Cause:** the save followed the rename, and the gateway refused it there.
- **Fix:** the save becomes a conflict copy at the old location, or with mode `0600` in the mount's root if the directory has left too.
- **Rejected:** applying the save to the moved file. The gateway has no record of open handles, so the host could then write to any file that had ever been in its prefix.
- **Cost:** three to five more requests for such a save. The moved file lacks the edit, and a copy at the old location has the cause `object-delete`.
- **Test:** `TestSaveToFileThatLeftThePrefixBecomesConflictCopy`.
