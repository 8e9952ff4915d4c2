# Incremental backups missed a saved edit for good

- **Found by** an independent tester (a model).
- **Symptom:** `rsync -a` and `find -newer` ran just before the `close` of a long edit. Their next runs skipped the file.
- **Cause:** other hosts saw the time T with the previous content, and the save got T + 1 ns.
- **Fix:** they now see the end of the previous second. A save that replaces bytes gets its own time if the last change is over 100 ms old, or progress has been reported. Without the latter, a report just before the `close` still hid 1 of 5 saves from `find`.
- **Rejected:** a save time in the next second, for which `make` and `tar` warn; and a new time for every save, which would differ from the `fstat` that git makes just before its `close`.
- **Cost:** the mtime of a file that is being written can be 1.75 s old instead of 0.75 s. A stamp file that is touched between the last write and the `close` is older than the file. A backup that starts within 100 ms of both the write and the `close` of a short edit can still miss it.
- **Test:** `TestSaveHasALaterModifyTimeThanAnyShownWithThePreviousContent`.
