# The output of a shell group was mixed with a write between two of its commands

- **Case:** apps/06, retest-mount/11, late-mount/01, late-mount/02. **Found by** the independent tests of ordinary programs and of the mount.
- **Symptom:** in `{ echo header; sqlite3 db query; } > report`, the second command overwrote the middle of a PUT, or another host's append, with no conflict copy.
- **Cause:** a lock on any file or an `fstat` advanced the handle, and its file position stayed. The rule of [unread-content](unread-content.md) ended with the first save.
- **Fix:** a write-only handle that has emptied the file and written it sequentially keeps its own content through an advance, until its own program saves the file through another handle.
  If its next write continues at its own end, in an object write or over bytes other than zeros without a lock on the file, it returns to that content. Its save then becomes a conflict copy.
- **Failed attempt:** the same for each handle, and for each write before the end of the file. The creator of a table, and a program that had written a trailer or called `fallocate`, got a copy for a write into a hole,
  and a lock holder read an older revision (retest-mount/01 and 02, found by the independent retest of the mount).
  An object write also counts for a read-write handle that has never been read, and after the program's own save (retest-mount/11).
  If the first write replaces only zeros and a later one other bytes, the handle keeps the advanced content, so its conflict copy has bytes of both.
- **Fix, for a handle that has read (late-mount/01):** any read used to end the rule for good. Now only one that can return bytes of another writer does.
- **Fix, for a read by path (late-mount/02):** it ends the rule too, if it was of the revision that the handle has now, and the write is under a lock. For a write-only handle that must be a lock on the file.
- **Fix, for a read-write handle over another host's bytes:** it makes nearly the calls of a table's creator, so the locks decide. The write applies only under a lock, and only if
  all its earlier writes had one, or all the saves that it has advanced across were by lock holders and truncated nothing.
- **Fix, for the program's own save:** that ends the rule only if it directly follows the handle's revision. Otherwise it can build on another host's rewrite.
- **Limit:** a write that those locks exempt applies to the advanced content, as on a local file system. The design requires that of a lock holder's write after a visible one.
- **Not done:** a copy for each unread overwrite by a handle with `O_TRUNC`. The creator of a shared table could then not write a record under a lock.
- **Cost:** the chunks of that content stay pinned until the next write or close. That write first reads the bytes that it replaces.
  A table's creator gets a needless copy if it and another program have written without a lock, and it then overwrites the next record unread.
- **Tests:** `TestSequentialWriterIsNotMixedWithAWriteBetweenItsSaves`, `TestSequentialWriterUnderALockKeepsAShorterPut`, `TestCreatorOfATableKeepsTheRecordsOfOtherLockHolders`,
  `TestReadWriteStreamIsNotMixedWithBytesThatItHasNotRead`, `TestStreamContinuesInAPutOnlyIfItsProcessHasReadThat`. The model of the differential test has the same rule, and omits such a write under a lock on the file, or by a read-write handle under any lock.
