# The output of a shell group was mixed with a write between two of its commands

- **Case:** apps/06. **Found by** the independent test of ordinary programs.
- **Symptom:** in `{ echo header; sqlite3 db query; } > report`, the second command overwrote the middle of a PUT, or another host's append, with no conflict copy.
- **Cause:** a lock on any file or an `fstat` advanced the handle, and its file position stayed. The rule of [unread-content](unread-content.md) ended with the first save.
- **Fix:** a handle that has emptied the file and written it sequentially keeps its own content through an advance. If its next write continues at its own end, over unread bytes or in an object write, it returns to that content, and its save becomes a conflict copy.
- **Not done:** a copy for each unread overwrite by a handle with `O_TRUNC`. The creator of a shared table could then not write a record under a lock.
- **Cost:** the chunks of that content stay pinned until the next write, read or close. Two descriptors that a program opens on one output, as in `>log 2>log`, can get a copy where a local file system mixes them.
- **Tests:** `TestSequentialWriterIsNotMixedWithAWriteBetweenItsSaves`, `TestSequentialWriterUnderALockKeepsAShorterPut`. The model of the differential test has the same rule.
