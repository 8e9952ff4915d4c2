# A --prefix mount failed after the rename of its directory

- **Case:** a lead. **Found by** an independent tester.
- **Symptom:** every call gave `EACCES` until a remount, also once the path existed again.
- **Cause:** the root of the mount followed its directory out of the prefix.
- **Fix:** such a rename counts as a removal: the root appears empty, and then presents the next directory at its path.
- **Cost:** one call after a refusal in the root.
- **Test:** `TestPrefixMountFollowsItsPathAfterARename`.
