# An NFS holder used the size from before its lock

- **Found by** an independent tester (a model). The previous release has it too.
- **Symptom:** after `open`, `flock`, `ftruncate(0)` and `write`, the file had the new bytes and the rest of the previous holder's. It had been empty at the open. After another host's truncation, a holder that wrote and then sought the end appended behind a hole.
- **Cause:** a LOCK has no attributes, and Linux only marks its cached size invalid. An `ftruncate` to that size becomes a change of the time. A cached write needs no request, and no smaller size is accepted while its page is dirty.
- **Fix of the first:** the server knows whether a grant has changed the size, and whether it has reported that since. If not, a SETATTR with only the present as its modification time fails with `EIO`, and an edit that precedes it becomes a conflict copy. It succeeds if the holder's writes reach the real end. A holder that reads or calls `fstat` first is not affected.
- **Rejected:** applying the truncation. `futimens` with `UTIME_OMIT` and `UTIME_NOW` sends the same request. A view of its own for the later open would give two SQLite connections of one process separate locks.
- **Open:** the second. The server sees a WRITE at the former end, which a deliberate `pwrite` sends too. Refusing those would fail a database that grows again after another host's `VACUUM`, whenever a flush begins there. The zeros that the holder reads come from its cache, without a request.
- **Also open:** a read-write descriptor without a lock shares the holder's pages. If its `stat` gets the new size between the grant and the return of `flock`, it reads the padding of the last page as zeros. P2 does not cover such readers. `TestLockedAppendsOfThreeHostsLoseNoRecord` counts them.
- **Tests:** `TestTruncationToAnOutdatedSizeFails` failed before. `TestTruncationAfterAGrantSucceedsWhereItIsExact` has the programs that must not fail. `TestHolderThatWritesFirstFindsTheEndOfAShortenedFile` expects the defect.
