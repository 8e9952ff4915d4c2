# A delete of unproven order counted as earlier than a create or rename

- **Found by** a review of the [check of new keys](create-ignored-earlier-put.md).
- **Symptom:** a client wrote and deleted a key before the first export of its file, with late events, and the key returned. That needed a create during an outage,
  or a delete up to 2 s after a directory's rename to a prefix with over 1,000 versions. The new test also showed it for a small prefix with any delete marker in the same second.
- **Cause:** a call that could not ask the bucket stored no check. The check of a prefix stored one time, and the store's times have whole seconds.
- **Fix:** every failed check stores its time. The check of a prefix also names up to 128 delete markers of the current second. A marker of that second which it can have missed counts as later if the version that it deletes is as recent.
- **Cost:** a file becomes a conflict copy if a client has written and deleted its new key while its create waited for the bucket, or in the 2 s before a rename to a prefix with over 1,000 versions.

| Option | Why not |
|---|---|
| Count every marker of that second as later | `aws s3 rm --recursive` followed by `mv` would turn the moved files into conflict copies |
| Delay the rename until the second has passed | A swap of directories would leave the path absent for up to 2 s |

- **Tests:** `TestFileThatIsCreatedDuringAnOutageLosesToALaterPutAndDelete`, `TestRenameToALargePrefixLosesOnlyToLaterPutsAndDeletes`, and three programs of `TestSequentialCallsGiveTheResultOfTheirOrderUnderLateEvents`.
