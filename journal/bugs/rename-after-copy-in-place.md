# A rename and an unlink after a copy in place left a needless conflict copy

- **Case:** lock-changes/05. **Found by** the independent test of the changes to locks.
- **Symptom:** a process read a file, and an object client changed only its metadata. The process renamed and unlinked the file. A conflict copy had the bytes that it had read.
- **Cause:** a moved object write had the revision of the last import, even if that changed no byte.
- **Fix:** it has the revision of the last import that can have changed bytes. The mount uses the same revision for [a stale reader of a new inode](stale-reader-of-a-new-inode.md), whose unread PUT a later copy in place would otherwise hide.
- **Cost:** none known.
- **Tests:** `TestRenameAndUnlinkAfterACopyInPlaceKeepOnlyAnUnreadPut`, `TestStaleReaderThatMovesANewInodeKeepsThePut`.
