# Without a feed, the first access to a new prefix opened a private file

- **Case:** retest-sync/05. **Found by** the independent retest of the bucket synchronization, on MinIO.
- **Symptom:** after a PUT with mode `0600` and one without attributes below a new prefix, the first lookup or rename found a `root 0644` file.
- **Cause:** the probe of a prefix lists only current objects. A new directory in a listed one counts as listed, so the import relied on events to name [skipped versions](skipped-permissions.md).
- **Fix:** a forced import says if its caller has listed no versions. If the key has no base and its object lacks a permission, the import lists them.
- **Rejected:** the same for a key with a base. If a client has deleted that version, the search does not end there, and an older one could revert a `chmod`.
- **Cost:** a version listing for each new object without permissions that a lookup imports in a listed directory. The time was not measured.
- **Test:** `TestFirstAccessToANewPrefixWithoutAFeedKeepsPermissions`.

[A listing at each import](skipped-permissions.md) has replaced this fix.
