# A --prefix host lost its edit of a file that was moved out and removed

- **Case:** hosts/05. **Found by** the independent test of restricted hosts.
- **Symptom:** another host moved an open file to a directory outside the prefix, and removed or replaced it there. `close` gave `EACCES`, and the edit was in no file.
- **Cause:** the save followed the rename, and its conflict copy was refused in that directory. The mount [repeated the save](save-after-leaving-prefix.md) only if the file or its former directory was outside the prefix, and a removed file is nowhere.
- **Fix:** it also repeats a refused save of a file that no longer exists.
- **Cost:** one more request if the refusal had another cause.
- **Test:** `TestPrefixHostKeepsItsEditOfAFileThatWasRemovedOutsideThePrefix`.
