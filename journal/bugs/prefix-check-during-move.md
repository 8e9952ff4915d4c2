# The --prefix check used the path from before a rename

- **Case:** guards/07. **Found by** the independent test of the guards.
- **Symptom:** `EACCES` in a directory that had just been moved into the prefix, and access to one that had just left it.
- **Cause:** the walk of a move updates the prefix of each directory after the rename has returned.
- **Fix:** the gateway brings the prefix of a directory up to date before each lookup, listing or change by such a host. A retry after a refusal would have fixed only the first symptom.
- **Cost:** one read of the state and one path resolution, usually cached, per call. These calls now also need the shards of the ancestors.
- **Test:** `TestPrefixAppliesOnceADirectoryRenameReturns`.
