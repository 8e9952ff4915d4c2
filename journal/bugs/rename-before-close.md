# A rename before the close emptied the document

- **Case:** mount/10. **Found by** the independent test of the mount.
- **Symptom:** after write, `rename`, and before `close`, other hosts read an empty document and its object was deleted. A crash of the host then removed the name.
- **Cause:** the rename moved a never-saved entry over the target.
- **Fix:** the mount first writes back mapped pages and saves what the renaming process has written. If the target exists, it also saves a never-saved source that another process writes.
  A never-saved file of another host cannot be saved from here. It replaces the target as the empty file that the renaming program sees.
- **Cost:** one save for each such rename, and one lookup if another process wrote. The time was not measured.
- **Tests:** `TestRenameSavesItsOpenSource`, `TestRenameToFreeNamePublishesNothingOfAnotherProcess`.
