# A replacement that a lost majority had not exported left its file in the history

- **Case:** missing-replacement. **Found by** `TestRecoveryDuringRandomChangesKeepsEveryDocumentOfTheBucket`.
- **Symptom:** `mv a/doc b/doc`, then `mv b/tmp b/doc`. The key `a/doc` was deleted at once, and the majority was lost before `b/doc` was exported. No current object had any revision of the document.
- **Cause:** the rename over a file released its version, whether or not the bucket had the replacement. The same happened to the version of an export whose file was replaced, or was between two shards, when the export ended.
- **Fix:** such a version is a *predecessor* of the inode with the newer content. Its key may still be deleted or overwritten, but that write first stores a [pointer](missing-rename.md).
  A message follows renames and replacements to the inode, whose entry keeps the predecessor. Its export or removal sends a second notice, which removes the pointer.
  The two notices can arrive in either order. An export of the inode itself over its predecessor, as in every ordinary replacement, needs no pointer.
- **Rejected:**
  - Delaying the delete until the export: one stuck key would block another, and a lost notice would leave the object in the bucket for ever. A lost notice now leaves only a pointer.
  - Waiting for the export of the name instead of the inode: the replacement can be renamed again first.
- **Cost:** each replacement of an exported file stores one key and version id until its export, and sends one more notice. A delete of a predecessor takes the PUT, HEAD and DELETE of a pointer.
  `recover` keeps a needless conflict copy if the majority is lost between the export and the removal of the pointer.
- **Not covered:** an entry keeps 8 predecessors, and a file that has another hard link passes on none.
- **Tests:** `TestRecoveryKeepsAFileWhoseReplacementIsMissing`, `TestPointerEndsWithTheExportOfTheReplacement`. The randomized test above now asserts what it only logged, and passed 70 of 70 runs with 5 gateways.
  In 60,000 random schedules of the engine no pointer remained.
