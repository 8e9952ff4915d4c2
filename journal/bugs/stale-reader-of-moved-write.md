# A stale reader dropped a PUT after the file was renamed

- **Case:** programs/11. **Found by** the independent test of programs.
- **Symptom:** a process read `new`, a PUT landed, the file became `done`, and the process replaced that. The PUT got no conflict copy.
- **Cause:** the last object write belongs to the name, so the new name had none.
- **Fix:** a request carries the revision that the process has read of the inode. If that precedes the inode's import, and only appends followed, the object becomes a conflict copy. A vacant name remembers it too.
- **Cost:** one more row, for about a day, when such a file leaves a name.
- **Failed attempt:** the first version made a second copy when an editor reused the name of its backup. The mount now counts the import as read once the process has replaced its name.
- **Test:** `TestReaderThatReplacesRenamedFileKeepsThePutUnlessItHasReadIt`.
