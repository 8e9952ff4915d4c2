# One marker PUT scanned a whole directory in one command

Found by a review of the design (a model), and shown by an independent tester (a model).

- **Symptom:** after a marker PUT with another mode over 400,000 mostly evicted entries, renames into that directory failed for 126 s.
- **Cause:** the correction of inherited permissions was one message. Each attempt loaded four pages and started again, and all later messages from that shard waited.
- **Fix:** from cluster version 5, a command visits 1,024 entries, including those of subdirectories on its shard. The rest is stored with a cursor, and the leader advances
  those directories in turn. The corrections of one directory keep their order. An entry that has changed since the correction arrived is only restricted by it.
- **Cost:** in a large directory, entries keep their former inherited permissions until the cursor reaches them.
- **Not changed:** `decideRemoval` visits all hidden entries of a directory, and `sweepRefusedCalls` all of its rows.
- **Test:** `TestMarkerCorrectsALargeDirectoryInBoundedCommandsAndInOrder`.
