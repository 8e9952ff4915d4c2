# The kernel kept a file's old size after a lock

- **Case:** mount/02, locks/21, locks/24, mount/17, locks/27. **Found by** the independent tests of the mount and of the locks.
- **Symptom:** under a lock, `sendfile` gave a truncated copy, `RWF_APPEND` overwrote saved bytes, a mapped store was dropped, and reads and `SEEK_END` used an old size.
- **Cause:** these calls use the kernel's size without a GETATTR. A lock only invalidated the attributes, and another thread's invalidation made the kernel discard the reply with the new size.
- **Fix:** each request that advances a handle drops the node's pages and sets the size before its reply. The mount keeps bounds on the kernel's size.
  A store notification raises it. Its source is unreadable, so the kernel sets the size and copies nothing: a real byte needs a read that can fail, and could overwrite a store.
  No notification lowers it, so the mount calls `statx` on the caller's descriptor in `/proc` until the kernel has the size.
  Under a lock on another file, a cached READ raises the size before its reply, and an `RWF_APPEND` write is moved to the new end.
- **Not done:** a mount that may not inspect the caller neither lowers the size before the next GETATTR or short READ, nor recognizes `RWF_APPEND`.
  A use without a request cannot advance a handle (locks/29), and an advance
  at the grant would hide unlocked threads' stale reads from the conflict rule: see `test/known/kernel_cache_test.go`.
  It would also advance a handle that the holder never uses, so a program that reads half a file, locks another, unlocks and reads on gets a mix, as [an experiment](../decisions/requests-that-are-equal.md) showed.
  Raising only the kernel's size at the grant would make `sendfile` ask, but would also expose zeros beyond the end to the mappings of threads without a lock.
- **Cost:** two notifications for each advance, and for a shorter revision a listing of the caller's descriptors and one GETATTR. The time was not measured.
- **Tests:** `TestCallsWithoutGetattrUseTheSizeOfTheLockedRevision`, `TestFirstUseUnderAnotherFilesLockHasTheNewSize`, `TestMappedStoreBeyondTheOldSizeIsSaved`, `TestSizeUnderLockIsExactBesideOtherThreadsLocks`, `TestCachedReadUnderLockReachesTheEndOfAGrowingFile`.

## The first use at the old end, under a lock on another file

- **Symptom:** `sendfile` from an idle `O_RDWR` descriptor copied nothing, and a mapping of which no page had been used raised `SIGBUS`, although the lock's previous holder had extended the file.
- **Fix:** a lock on a whole file [raises the kernel's size](fault-beyond-the-old-end.md) for each such descriptor of its process that has no unsaved changes and no lock of its own. The handle stays until it is used.
- **Cost:** one round trip for that lock, with a request for each descriptor. A lock and an unlock at a round trip of 1 ms, in three alternating runs of a first version on a loaded machine:

  | Other `O_RDWR` descriptors | Before | After |
  |---|---|---|
  | 0 | 6.9, 4.4, 4.2 ms | 5.2, 4.4, 5.4 ms |
  | 1 | 9.8, 4.4, 5.0 ms | 7.0, 6.5, 8.5 ms |
  | 200 | 8.0, 4.8, 5.0 ms | 13.2, 12.9, 14.5 ms |

- **Open:** a lock on a part of a file does not do that, because SQLite takes several for each transaction. Nor is it done for a descriptor that uses the page cache, as before Linux 6.6.
- **Failed attempt:** to do it at every lock, also for `O_APPEND` descriptors. That corrected `sendfile`, the unused mapping and [the position after an append](position-after-an-append.md).
  But a SQLite program with a log and a second database open needed 16.5 and 16.5 ms for a read transaction instead of 14.3 and 13.1, at a round trip of 1 ms. A first pair, on a starved machine, had 78 instead of 209 ms.
  The mount cannot spare SQLite that cost: a partial lock that guards another file sends the same request, and the kernel uses its size before it sends another.
- **Tests:** `TestFirstUseAtTheOldEndFollowsALockFile`, and `test/known/kernel_cache_test.go` for the rest.
