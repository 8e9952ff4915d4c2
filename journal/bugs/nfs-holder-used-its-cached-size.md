# An NFS holder used the size from before its lock

- **Found by** an independent tester (a model). The previous release has it too.
- **Symptom:** after `open`, `flock`, `ftruncate(0)` and `write`, the file had the new bytes and the rest of the previous holder's. It had been empty at the open. After another host's truncation, a holder that wrote and then sought the end appended behind a hole.
- **Cause:** a LOCK has no attributes, and Linux only marks its cached size invalid. An `ftruncate` to that size becomes a change of the time. A cached write needs no request, and no smaller size is accepted while its page is dirty.
- **Fix of the first:** the server knows whether a grant has changed the size, and whether it has reported that since. If not, a SETATTR with only the present as its modification time fails with `EIO`, and an edit that precedes it becomes a conflict copy. It succeeds if the holder's writes reach the real end. A holder that reads or calls `fstat` first is not affected.
- **Rejected:** applying the truncation. `futimens` with `UTIME_OMIT` and `UTIME_NOW` sends the same request. A view of its own for the later open would give two SQLite connections of one process separate locks.
- **Open:** the second. The server sees a WRITE at the former end, which a deliberate `pwrite` sends too. Refusing those would fail a database that grows again after another host's `VACUUM`, whenever a flush begins there. The zeros that the holder reads come from its cache, without a request.
- **A third effect,** found by the same tester: the page at the cached end is filled with zeros, and the holder's second write to it sent those over another host's records. That WRITE now fails with `EIO` if it has a zero where the file has another byte. It is missed if a `stat` or a write beyond the cached size precedes the first flush, because the requests then show no outdated size.
- **Cost,** shown by another tester (a model): the `ftruncate` also fails where the later write would have covered the previous content, and where the reply to an `fsync` has given the host the real size. The second sends the requests of an `ftruncate` to the end of a cached write. Deferring the error to the commit would leave a truncation without a write unreported. Deliberate zeros in that page fail too.
- **Open after a takeover:** only the first gateway knows the outdated size, so an interrupted `ftruncate` is still dropped. Refusing each interrupted one would fail every counter that is truncated to its own length. Storing the size would add a command to most contended locks. Neither was built. `TestTruncationToAnOutdatedSizeIsNotDroppedByATakeover` expects it.
- **Also open:** a read-write descriptor without a lock shares the holder's pages. If its `stat` gets the new size between the grant and the return of `flock`, it reads the padding of the last page as zeros. P2 does not cover such readers. `TestLockedAppendsOfThreeHostsLoseNoRecord` counts them: 103 beside 50,001 appends on 4fcc6931, in which no record was lost, no read was short and no read-only descriptor got zeros.
- **Tests:** `TestTruncationToAnOutdatedSizeFails` and `TestHolderThatWritesFirstKeepsTheRecordsOfAnotherHost` failed before. `TestTruncationAfterAGrantSucceedsWhereItIsExact` has the programs that must not fail. `TestHolderThatWritesFirstFindsTheEndOfAShortenedFile` expects the defect.
