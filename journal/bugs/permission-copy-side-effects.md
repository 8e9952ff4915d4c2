# A permission copy hid an author, and made `restore` repeat itself

Both were **found by** the review of the [permission check](unstored-permissions.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The version that a rename wrote named `gateway` as its author | The check replaced the author of the unexported rename | It keeps the author of a file whose source is at another key | `TestPermissionCheckKeepsTheAuthorOfAnUnexportedRename` |
| A second `restore` reverted a restored file again | The check had copied the restored version, so that one was not current | `restore` skips a current permission copy | `TestSecondRestoreIgnoresAPermissionCopy` |

A copy with another ETag than its source, as under SSE-KMS, is not skipped: it can have the bytes of [another upload](upload-below-permission-copy.md). The second `restore` then writes one more version.
