# A retained copy from a removed directory was filed under another path

- **Found by** an independent tester (a model).
- **Symptom:** a save to `claims/4711/scan.pdf` after `rm -r claims/4711` became a retained copy of `/scan.pdf`. The erasure of the document missed it.
- **Cause:** the mount repeated the save with its root as the directory.
- **Fix:** it also sends the names that last led from its root to the file. They are relative to a directory that the host may use, so they cannot leave its prefix.
- **Test:** `TestRetainedSaveToARemovedDirectoryHasItsFormerPath`.
