# A conflict copy loses its tags if its base was not exported

- **Case:** late-sync/09, a regression of 01bd61b. **Found by** the independent test of the last sync fixes.
- **Symptom:** a host saves a tagged file and starts a rewrite. Before the export of that save, another host unlinks the file or renames a file over it.
  The conflict copy keeps the KMS key, and has no tags, user metadata or content type.
- **Cause:** [the base](base-of-conflict-copy.md) refers to no version, the file has no winner, and no export has the size of the base.
- **Fix:** before an import or a removal, an entry records the versions that its revisions inherit from. The copy takes those of its base, if they are of the same key.
  That also covers a base that PUTs and saves have followed (late-sync/03), and a temporary file that loses its rename to one PUT (objects/03).
- **Rejected:** inheriting from the newest version of the key, which can give private bytes the public tag of a PUT.
- **Limits:** an entry keeps 4 records, and a removed one for 100 to 200 s. After that [the size decides](base-of-conflict-copy.md). A temporary file gets only the encryption if it loses to
  two imports, or if nothing orders its creation after the replaced one. These follow from the code, and only the case of two imports was run.
- **Cost:** an object reference and a stamp in each entry that an import has overwritten, and one more row for the removal of a saved file.
- **Tests:** `TestConflictCopyOfAnUnexportedBaseKeepsTheTags`, `TestConflictCopyFindsItsExportedBaseBelowPutsAndSaves`, `TestTemporaryFileThatLosesItsRenameKeepsTheTags`,
  `TestTemporaryFileThatLosesToTwoPutsTakesTheTagsOfNeither`.
