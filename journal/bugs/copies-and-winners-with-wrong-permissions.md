# Copies and winners of races had the wrong permissions

- **Found by** an independent tester (a model).
- **Symptom:** The copy of a dead NFS host's draft stayed `0644` in the directory that its file had left for a private
  one. A displaced save stayed readable for the group that the winning PUT had excluded. A PUT that beat a FIFO got the
  directory's permissions. A PUT that beat a rename got the owner of one file and the mode of the other. The retained
  copy of a PUT passed to root if its directory was renamed before the export.
- **Cause:** Each path had its own rule. One compared only mode bits, one used the permissions that the file had when it
  left its name, and one walked a path that no longer existed.
- **Fix:** `restrictCopyMode` serves every conflict copy, and compares groups and waiting permissions. The copy of a
  file that has moved is private. A name with a FIFO or a socket counts as vacant. A PUT over an unexported rename gets
  the permissions of the renamed file if they show it to nobody new. A retained copy follows its directory by id, and is
  then private to its owner.
- **Rejected:** Sending the draft to the file's new directory, which can be outside the prefix of its host. Not built.
- **Cost:** A copy whose group differs from the winner's gives that group only the rights of other users. If the two
  files of a rename are not comparable, the PUT still gets the former owner with the bits that both have. A retained
  copy of a PUT whose directory is removed before the export still passes to root.
- **Tests:** `TestCopyOfADraftIsPrivateIfItsFileHasMoved`, `TestDisplacedSaveIsClosedToTheGroupThatThePutHasExcluded`,
  `TestPutThatBeatsAFIFOKeepsThePermissionsOfTheReplacedObject`,
  `TestPutOverAnUnexportedRenameKeepsThePermissionsOfOneFile`,
  `TestOwnerKeepsARetainedCopyWhoseDirectoryIsRenamedBeforeItsExport`.
