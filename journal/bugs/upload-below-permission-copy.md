# The permission check put old bytes over a confirmed upload

- **Case:** retest-gateway/02. **Found by** the independent retest of the gateway.
- **Symptom:** a multipart upload that spanned the [permission check](unstored-permissions.md) became a conflict copy, although the key had no other writer. So did a PUT of equal bytes with new metadata.
- **Cause:** the check copies the object onto itself. The upload ranks below that copy, which the audit treated as a file write.
- **Fix:** a version directly below a current permission copy replaces the content of the unchanged file, and is exported as the next permission copy. That export is no save, so a later object write causes no conflict copy.
- **Rejected:** skipping keys with an upload in progress. One can begin after the listing, and an abandoned one would keep the permissions out of the bucket.
- **Cost:** a HEAD and a listing per shadowed version. The key has the old bytes until the audit and its export. If the file or key changes before the audit, or the upload is unreadable, it still becomes a conflict copy.
- **Tests:** `test/permission_copy_test.go`.

Open: a client that deletes its version by id does not delete the permission copy, so those bytes stay current
(`TestKnownBugPermissionCopyOutlivesTheDeleteOfItsSourceVersion`). That request equals a cleanup of noncurrent versions, which must not change the file.
Without the copies, a lost cluster would expose private files, which is worse.

An attempt stored the permissions of every such file in a record of its version, as for an archived object, and made no copy. The delete then restored the previous version, and a new cluster had the permissions of a drained one.
It was not kept. Each HEAD of an object without permissions needs a second one, nothing deletes the records, and a record does not follow a client's copy of its object.
`TestKeptPermissionsReachTheBucketWithoutADrain` and `TestInheritedPermissionsReachTheBucketWithoutADrain`, which require the permissions on the object itself, failed.
