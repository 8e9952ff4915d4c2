# An object with owner 4294967295 could not be removed

- **Case:** a lead. **Found by** the independent test of the guards.
- **Symptom:** `rm` gave `EOVERFLOW`, also to root.
- **Cause:** Linux reserves that id, and refuses to change an inode that has it.
- **Fix:** the import ignores it like any other invalid value. A file that was imported earlier needs a new PUT.
- **Cost:** none.
- **Test:** `TestObjectWithAnInvalidOwnerCanBeRemoved`.
