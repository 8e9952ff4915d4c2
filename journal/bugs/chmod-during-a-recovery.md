# A `chmod` that waited through a recovery succeeded without effect

- **Found by** `TestRecoveryKeepsRandomChangesOfAPartialOutage`, in its first run.
- **Symptom:** `chmod 600` waited for a stopped shard, and returned 0 when `recover` ended. The file kept mode 0644.
- **Cause:** a change by name whose inode is gone [counts as made before the replacement](attributes-during-replace.md). A recovery gives each file another inode, and replaces none.
- **Fix:** if the directory is gone too, or the host's lease has ended during the call, the mount answers `ESTALE`, and the kernel repeats the lookup and the call.
- **Cost:** a `chmod` that races with the removal of its directory fails with `ENOENT`.
- **Test:** the same.
