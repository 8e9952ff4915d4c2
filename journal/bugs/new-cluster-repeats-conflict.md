# A new cluster repeats a resolved conflict

- **Case:** objects/13. **Found by** the independent test of object clients. It stays open, and no fix was built.
- **Symptom:** a user removed the conflict copy of an upload that ranks below an export. After the first save in a new cluster, that copy is back.
- **Cause:** only the former cluster knew that it had made the copy.
- **Rejected:** auditing only the versions below the new cluster's own exports. If the former cluster was lost before its audit, the upload would never get a copy.
  The key's history is the same in both cases, so a fix needs a record in the bucket for each copy.
- **Test:** `TestKnownBugNewClusterRepeatsAResolvedConflict`.
