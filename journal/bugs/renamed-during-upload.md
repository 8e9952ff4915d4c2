# A large file that was renamed at each save never reached the bucket

- **Case:** core/09, and the part of K29 in which the old key goes first. **Found by** the independent test of the core.
- **Symptom:** after 49 renames in 60 s, the bucket had no version of the file. A small file that was renamed during its export was briefly under neither key.
- **Cause:** each rename aborted the multipart upload. An export that did finish under the former name was released, so its key was deleted and its bytes were uploaded again.
- **Fix:** the result of an export follows the forwarding records of its inode, and the file then moves by a copy, like any other.
  From a file's second rename on, one upload for each gateway continues under the former key. The first rename still aborts, so a large temporary file does not appear.
- **Failed attempt:** at first a forwarded result cleared `EntrySync.Replaced`, so the new name lost its tags, metadata and KMS key. The independent retest of the gateway found that (retest-gateway/06).
- **Cost:** object clients can see such a file under a name that it had when the upload began. One wire field.
- **Limit:** a result that arrives while the entry is between two shards is still released.
- **Tests:** `TestLargeFileThatIsRenamedDuringEachUploadIsExported`, `TestRenameDuringExportKeepsTheOldKeyUntilTheNewOneExists`, `TestRenameDuringExportKeepsTheMetadataOfTheReplacedObject`.
