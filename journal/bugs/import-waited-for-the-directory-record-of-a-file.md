# An import waited for the directory record of a file

- **Found by** an independent tester (a model), once, in a recorded run in which names alternate between files and prefixes. One key was not imported for over 2 minutes, and calls that checked it timed out. It is a regression of 29d4c22a.
- **Cause** (from a goroutine dump): the search for a prefix's former permissions took any entry with its own permissions for a directory, also a file that had taken an ancestor's name. The new lookup of deleted markers then asked for that file's directory record, and such a query waits for the directory's creation.
- **Fix:** the search uses only directories, at the lookup and again when it reads the entry.
- **Wrong guesses:** the tester suspected 35f3454c, and reverting it would have fixed nothing. We suspected a loop with the pruning of empty directories, and then an entry that stays busy. About 30 further runs gave one hang, and its dump ended the guessing.
- **Not changed:** the query of an import has no timeout of its own.
- **Test:** `TestHistoryOfAPrefixIgnoresAFileThatHasTakenItsName`, which failed without the fix.
