# A reader missed every edit if the lock file was removed at each unlock

- **Found by** an independent tester (a model).
- **Symptom:** a read-only handle kept the content of its open under every later lock, without an error.
- **Cause:** a save named its guards by inode, and each holder locked a new inode.
- **Fix:** a save also lists a 63-bit hash of each lock file's directory and name, and a reader's lock matches either. The gateways treat both as opaque ids, so no format changes.
- **Rejected:** the name alone. A lock survives the rename of its file.
- **Cost:** 11 bytes in a file's attributes for each guard. Names use only what room the 64 guards leave, and appends list none.
- **Test:** `TestGuards/reader_follows_edits_under_a_lock_file_that_is_removed`.
