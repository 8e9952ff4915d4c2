# Sync did nothing for a path through a symlink

- **Case:** operator/11. **Found by** the independent test of the operator's tools.
- **Symptom:** `sync MOUNT/current/doc` said that both sides agree while the bucket had the previous content.
- **Cause:** symlinks inside a mount were not followed, and the gateway took the path for absent.
- **Fix:** the command follows every symlink but the last. The gateway refuses a path through one.
- **Cost:** such a path that is relative to the root of the file system is now an error.
- **Tests:** `TestSyncFollowsASymlinkInItsPath`.
