# A conflict copy loses its tags if its base was not exported

- **Case:** late-sync/09, a regression of 01bd61b, which is open. **Found by** the independent test of the last sync fixes.
- **Symptom:** a host saves a tagged file and starts a rewrite. Before the export of that save, another host unlinks the file or renames a file over it.
  The conflict copy keeps the KMS key, and has no tags, user metadata or content type.
- **Cause:** [the base](base-of-conflict-copy.md) refers to no version, the file has no winner, and no export has the size of the base.
- **Considered, not built:** inheriting from the newest version of the key can give private bytes the public tag of a PUT, as in late-sync/03.
  The likelier fix is to send the versions that the base inherits from with the save, which changes the protocol.
- **Test:** `TestKnownBugConflictCopyOfAnUnexportedBaseLosesTheTags`.
