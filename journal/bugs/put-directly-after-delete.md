# A PUT after a delete kept the deleted file's mode

- **Case:** review/02. **Found by** the independent test of object writes, and reproduced by the [fourth review of the checks](../decisions/fourth-review-of-changed-checks.md).
- **Symptom:** an object client deletes a file with mode `0666` in a directory with mode `0700`, and at once writes the key again without attributes.
  The new file had mode `0666` instead of the inherited `0600`. If the deleted file was locked, that also happened any time later.
- **Cause:** one import covered both requests, and took the PUT for a replacement. A locked inode stays with its name, and kept its permissions too.
- **Fix:** the listing of the skipped versions shows a delete marker above the base. The file then gets the permissions of a new key, as far as they do not expose the deleted one.

| The directory's owner | Owner and group | Mode of the group and of other users |
|---|---|---|
| Could read or owned the deleted file | Inherited | Inherited, without what the deleted file denied |
| Could not, or [the file's group would lose access](put-after-delete-denied-the-group.md) | Those of the deleted file | That of the deleted file, without what a new key denies |

- **Rejected:** plain inheritance. A client that replaces by DELETE and PUT would turn a `0600` file into `0644`, where it had stayed private. That still happens if the delete is imported first and no lock is held.
  A marker does not count if the base is no longer listed, since it can be older than the base.
- **Cost:** the listing continues from the marker to the base. The open handles of a locked file do not reach its successor if that has narrower permissions, as for an object that states them.
- **Tests:** `test/permissions/kept_permissions_test.go`.
