# A rewrite after fstat dropped another host's append

- **Case:** apps/07. **Found by** the independent test of ordinary programs.
- **Symptom:** a Java program read a file, another host appended, and the program rewrote it with `FileChannel.truncate`. The append was in no file.
- **Cause:** that method calls `fstat`, which extended the handle. Its save then had the newest revision as its base.
- **Fix:** a writable handle that has been read remembers which appended bytes it has not read. If it truncates or overwrites one, its save becomes a conflict copy, as it does without the `fstat`.
  A lock ends the record. So does a save of its process through another handle that is no append, or a later read through one
  (retest-mount/03, found by the independent retest of the mount).
- **Fix, for handles that were exempt** (hosts/03 and 04, found by the independent test of several hosts)**:** a handle that had only read an empty file or sought its end overwrote the append,
  and so did each handle of a thread with any lock, such as that of a PID file. Each writable handle now keeps the record, and a read at the end counts as a read.
  The write of a lock holder, or through a handle that was never read, is exempt only if the unread bytes under it are zeros: a record can lie in a hole, which an export fills.
- **Fix, for the program's own append** (hosts/18, same finder)**:** its merge, or its save through another handle, advanced a handle that had been read over the earlier appends and ended the record. Those now count as unread,
  and after a merge with a rewrite all other bytes do. Nor does reading back such an append count as a read of the PUT before it. The model of the differential test omits a change of those bytes.
- **Open (hosts/18):** the same for a merge of lock holders' ranges: `TestKnownBugMergeCountsAsAReadOfAnotherLockHoldersRange`. It takes a write to a range that the program has not locked.
- **Failed attempt** (3406d8d, reverted)**:** the newer extents counted as unread, and because an export hides which bytes have changed, an overwrite compared them with the earlier extents. That kept the range.
  But the independent test of the mount's changes got conflict copies from correct programs: after a truncation, once the earlier chunks were freed, and after a save through the holder's second descriptor (mount-changes/01, 03 and 06).
- **Not done:** the same for a truncation through a handle that has never been read, so that a logger can still empty a shared log when `fstat` shows that it is large.
- **Fix, for a read by path before the `fstat`** (retest-mount/12, same finder)**:** the handle remembers which bytes beyond its end its process has read. Without the `fstat` that save is still a copy.
- **Fix, for read-ahead** (late-mount/04, found by the last independent test of the mount)**:** a page fill counted as a read, so a rewrite after a `sendfile` of the first bytes dropped the append.
  A reader whose process has such a handle now bypasses the page cache. Of a page fill, only the range of the caller's `read` or `pread` counts, also for a handle's own `O_SYNC` reads.
- **Failed attempt:** counting only direct reads. A plain read by path filled the page cache too, and got the needless copy of retest-mount/03 again.
- **Limit:** the mount cannot see how much of its own buffer a program uses. A handle's own page fill counts whole if its system call is unknown.
- **Cost:** a needless copy if a program discards an append on purpose, without reading it or taking a lock.
  So does one that reads the append from pages that are already cached, or maps it through another descriptor.
- **Tests:** `TestRewriteAfterFstatKeepsTheAppendThatItHasNotRead`, `TestWriteAfterFstatKeepsTheAppendUnderIt`, `TestOwnAppendIsNoReadOfTheAppendBeforeIt`, `TestReadOfOwnAppendIsNoReadOfThePut`,
  `TestAppendThatIsReadByPathBeforeFstatCountsAsRead`, `TestReadAheadOfASynchronousHandleIsNoReadOfTheAppend`. The model of the differential test has the same rule.
