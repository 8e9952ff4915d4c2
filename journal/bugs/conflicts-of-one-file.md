# `conflicts list FILE` omitted the file's conflict copies

- **Found by** two independent testers (models).
- **Symptom:** the documented erasure left the conflict copy of a document with a long name, whose shortened key matches no prefix of the procedure.
- **Cause:** the argument was compared only with the path of each copy. The procedure also removed the copies before it listed them.
- **Fix:** the argument also matches the original path, and the procedure lists the copies first.
- **Limit:** no command lists a copy that has been resolved. The audit log has its path.
- **Test:** `TestListOfAFileHasItsConflictCopies`.
