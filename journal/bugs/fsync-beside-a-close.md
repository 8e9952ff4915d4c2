# fsync returned EINVAL if another handle closed during its save

- **Symptom:** once in about 100,000 operations of an independent test, `fsync` of an open `O_APPEND` descriptor returned `EINVAL`.
- **Cause:** `File.Sync` saves the appends of other handles. Such a handle can be removed while the save has released the mutex, and `save` ignored `errClosed` only before the save.
- **Fix:** `save` also ignores it afterwards. That hides no loss: the save's own error and an earlier failure of the handle take precedence over `errClosed`. The close of a handle with changes saves them before the removal, and reports a loss through `siblingFailure`, which `Sync` reads last.
- **Test:** `checkCloseDuringSiblingSave`, which failed before.
