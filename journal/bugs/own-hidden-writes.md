# A program that moved its own open file moved the previous revision

- **Case:** hosts/07. **Found by** the independent test of several hosts.
- **Symptom:** a program rewrote a file, and before its `close` called `shutil.move` to another file system, or ran `cp` and then unlinked it. The copy had the old content, and the new was in no file.
- **Cause:** the rule for [hidden writes](hidden-writes.md) exempted a read and a removal by the writer, as if that knew what its reader had got.
- **Fix:** a read-only open by the writer or a descendant, while its writes are invisible, adds a record for that writer. Its removal of the file then keeps those writes as a conflict copy, saved or not.
  The record ends when one of these processes reads a newer revision, or with the second save.
- **Failed attempt:** to remove the writer from the informed processes of the reader's record. The save of a rewrite ended that record, so a `close` before the unlink still lost the bytes.
- **Not changed:** the copy has the previous revision, as for any other reader. An unrelated reader does not count for the writer's own removal, so a daemon can remove a status file that others poll.
- **Cost:** a needless conflict copy if the program kept nothing of what it opened.
- **Test:** `TestWriterThatCopiesAndRemovesItsOpenFileKeepsItsWrites`. The model of the differential test has the same rule.
