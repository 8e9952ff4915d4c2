# The output of a shell group was mixed with a write between two of its commands

- **Case:** apps/06. **Found by** the independent test of ordinary programs.
- **Symptom:** in `{ echo header; sqlite3 db query; } > report`, the second command overwrote the middle of a PUT, or another host's append, with no conflict copy.
- **Cause:** a lock on any file or an `fstat` advanced the handle, and its file position stayed. The rule of [unread-content](unread-content.md) ended with the first save.
- **Fix:** a write-only handle that has emptied the file and written it sequentially keeps its own content through an advance, until its own program saves the file through another handle.
  If its next write continues at its own end, in an object write or over bytes other than zeros without a lock on the file, it returns to that content. Its save then becomes a conflict copy.
- **Failed attempt:** the same for each handle, and for each write before the end of the file. The creator of a table, and a program that had written a trailer or called `fallocate`, got a copy for a write into a hole,
  and a lock holder read an older revision (retest-mount/01 and 02, found by the independent retest of the mount).
  An object write also counts for a read-write handle that has never been read, and after the program's own save (retest-mount/11).
  If the first write replaces only zeros and a later one other bytes, the handle keeps the advanced content, so its conflict copy has bytes of both.
- **Open:** a read-write handle, or one whose program has saved since, still continues over another host's rewrite: `TestKnownBugReadWriteStreamIsMixedWithAnotherHostsRewrite`.
  It makes the calls of a table's creator that fills in its records under a lock.
- **Open:** any read through the handle ends the rule, even one of its own bytes before the object write. Its next write then changes the unread PUT (late-mount/01, found by the last independent test of the mount):
  `TestKnownBugStreamThatHasReadItsOwnBytesIsMixedWithAPut`. A fix must count only reads after the advance. None was tried, because it would extend the next bug to more handles.
- **Open:** a read by path does not end the rule, so a lock holder that has read the PUT that way gets a needless copy (late-mount/02, same finder): `TestKnownBugLockHolderThatHasReadAPutByPathGetsAConflictCopy`.
  No fix was tried. An exemption for lock holders would contradict `TestSequentialWriterUnderALockKeepsAShorterPut`.
- **Not done:** a copy for each unread overwrite by a handle with `O_TRUNC`. The creator of a shared table could then not write a record under a lock.
- **Cost:** the chunks of that content stay pinned until the next write or close. That write first reads the bytes that it replaces.
- **Tests:** `TestSequentialWriterIsNotMixedWithAWriteBetweenItsSaves`, `TestSequentialWriterUnderALockKeepsAShorterPut`, `TestCreatorOfATableKeepsTheRecordsOfOtherLockHolders`. The model of the differential test has the same rule.
