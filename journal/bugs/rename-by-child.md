# A rename by a child showed other hosts an empty file

- **Case:** calls/08. **Found by** the independent test of system calls.
- **Symptom:** a program wrote a temporary file and ran `mv` before it closed it. Other hosts read an empty file under the final name.
- **Cause:** a rename saved only the writes of the renaming process.
- **Fix:** it also saves those of an ancestor, unless they replace saved bytes. Such a rewrite may be unfinished, and other hosts still read a whole revision.
  The model of the differential test has the same rule.
- **Cost:** one read of `/proc` for each ancestor, and a save, at the rename of a file with unsaved changes.
- **Tests:** `TestRenameByChildSavesTheWritesOfItsParent`, `TestRenameByChildDoesNotPublishTheOverwriteOfItsParent`.
