# `restore` opened a PUT that had kept private permissions

- **Case:** runbook/07. **Found by** the independent test of the runbooks.
- **Symptom:** a PUT without attributes kept the mode `0600`, which was not exported yet or whose version expired. After a later change, `restore` gave the file `0644` and succeeded.
- **Cause:** it derived the permissions only from older versions and from the directories.
- **Fix:** it also reads the first later export with attributes, unless a delete precedes that.

| That export | The restored file gets |
|---|---|
| Is the permission copy of the restored version | Its permissions |
| Is not more private than the derived permissions | The derived ones |
| Has the bytes and the atime of its predecessor, as after a `chmod` or `chown`, or is over 10 minutes younger than the restored version | The derived ones |
| Is any other | What both permit, and root as its owner if theirs differ. The key is listed as failed, once |

Without a later export, as after an unlink, only a [permission copy](unstored-permissions.md) helps, and that took up to 6 hours.
The check of a file now runs 10 s after an object write has kept its unexported permissions. It makes only the copy that the full check would have made later.

- **Open:** the file is deleted or given another mode, or such an upload is rewritten with the same size, before its permission copy. The interval is 10 s after a race, and up to 6 hours if the older version is deleted by id. That is the interval of tools/10.
- **Regression** (tool-changes/01, found by the independent test of these changes): the third row first compared the ETag and the mtime, so a `chmod` or `chown` was often not reverted.
  An import sets the mtime to its own time, and the copy of a multipart upload has another ETag. For that and SSE-KMS, equal sizes now count as equal bytes. The limit of 10 minutes came with that fix: by then a private object has its permission copy.
- **Rejected:** restricting in the third row too. A restore could then not revert `chmod -R 000` of imported files.
- **Cost:** one HEAD for each version up to that export. A public object that a program has replaced by a private file within 10 minutes comes back private, with a failure that says so.
- **Tests:** `TestRestoreKeepsPermissionsThatOnlyALaterVersionStores`, `TestRestoreAfterAnUnlinkKeepsUnexportedPermissionsWithoutADrain`, `TestRestoreRevertsAChmodThatHasClosedAnObject`.

## A PUT that states only some permissions

- **Case:** runbook/15. **Found by** the independent test of the runbooks.
- **Symptom:** a PUT with a mode and no owner kept the file's owner. After an unlink, `restore` gave it the owner and group of its directory.
- **Cause:** `restore` took any version with a mode for complete, whereas an import resolves the mode, the owner and the group separately.
- **Fix:** `restore` does that too. Its copy also keeps the owner, group and times that a PUT without a mode has stated.
- **Cost:** the HEADs of older versions, as for a PUT without attributes.
- **Test:** `TestRestoreCombinesTheStatedAndTheKeptPermissionsOfAPut`.
