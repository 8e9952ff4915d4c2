# A new cluster repeated a resolved conflict

- **Case:** objects/13. **Found by** the independent test of object clients.
- **Symptom:** a user removed the conflict copy of an upload that ranks below an export. After the first save in a new
  cluster, that copy was back.
- **Cause:** only the former cluster knew that it had made the copy.
- **Rejected:** auditing only the versions below the new cluster's own exports. If the former cluster was lost before its
  audit, the upload would never get a copy. The key's history is the same in both cases, so a fix needs a record in the
  bucket for each copy.
- **Fix:** the copy is that record, since its version outlives its removal. It names its origin in `duplexfs-copy-of`.
  Before it copies a version that is older than its term, a leader lists the versions of that key's conflict names.
- **Cost:** one listing for such a version, and a HEAD for each copy of its size.
- **Limits:** the copy is still repeated if its version has expired, an earlier release made it, or its name was
  shortened. That loses nothing.
- **Test:** `TestNewClusterCopiesAShadowedUploadOnlyIfTheFormerOneHasNot`, which replaces the test that showed the bug.
