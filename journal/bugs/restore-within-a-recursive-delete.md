# A restore of a time within a recursive delete opened the directory

- **Found by** an independent tester (a model).
- **Symptom:** an object client deleted the marker of a 0700 directory, and its last key 8 s later. `restore` of a time between the two made the directory 0755 and root's, and exited with 0.
- **Cause:** only a marker that was current at that time came back. The directory had kept its permissions without one.
- **Fix:** the deleted marker comes back too, if a key had kept the directory in existence.
- **Open:** the tester's random model also had 2 of 80 seeds with an upload that was too narrow, and 1 with another owner, after the delete of a marker. They were not traced.
- **Tests:** `TestRestoreOfATimeWithinARecursiveDeleteKeepsTheDirectoryPrivate`.
