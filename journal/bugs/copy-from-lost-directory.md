# `conflicts resolve --keep copy` replaced an unrelated file in the root

- **Case:** tools/17. **Found by** the independent test of the operator's tools.
- **Symptom:** `job/` became a symlink while `job/index.db` was being written. The conflict copy went to the root, and `--keep copy` renamed it over the root's `index.db`.
- **Cause:** the copy recorded its new directory as that of its original.
- **Fix:** such a copy has the cause `lost-directory`, for which `--keep copy` is refused.
- **Cost:** one field in `SaveRequest`.
- **Test:** `TestConflictCopyFromALostDirectoryReplacesNoFileOfTheRoot`.
