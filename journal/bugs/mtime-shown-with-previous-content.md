# Incremental backups missed a saved edit for good

- **Found by** an independent tester (a model).
- **Symptom:** `rsync -a` and `find -newer` ran just before the `close` of a long edit. Their next runs skipped the file.
- **Cause:** other hosts saw the time T with the previous content, and the save got T + 1 ns.
- **Fix:** they now see the end of the previous second. A save that replaces bytes gets its own time if the last change is over 100 ms old.
- **Rejected:** a save time in the next second, for which `make` and `tar` warn; and a new time for every save, which would differ from the `fstat` that git makes just before its `close`.
- **Cost:** the mtime of a file that is being written can be 1.75 s old instead of 0.75 s.
- **Test:** `TestSaveHasALaterModifyTimeThanAnyShownWithThePreviousContent`.
