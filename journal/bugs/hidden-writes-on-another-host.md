# An archiver on another host dropped the writes that it could not see

- **Case:** hosts/02. **Found by** the independent test of several hosts.
- **Symptom:** one host wrote a document. Another archived it, and got the previous revision or an empty file. The writer saved, the archiver removed the file, and the saved bytes were in no file.
- **Cause:** a mount recorded an [incomplete read](hidden-writes.md) only for the writes of its own handles.
- **Fix:** a read-only open adds the same record if the file was never saved, or if the reply has `HasUnsavedChanges`. The leader sets that from the reports that advance the mtime of a file in progress.
- **Regression:** `flock(1)` opens the file before it waits, and a polling script reads it early, so both left a copy of a file that they then read whole (mount-fixes/01 and 03, found by the independent retest).
  The record now ends when a lock advances a handle that has read nothing. One for another host's writes also ends when any process on the reader's host reads a newer revision.
  The read of an empty file then did not count, because the kernel answered it (last-fixes/01, found by the last independent test). Such a handle now bypasses the page cache.
  Its `fstat` or `lseek` is a request too, and a size of 0 counts as the read (`TestSizeOfAnEmptyFileCountsAsItsRead`). The finder's 288 variants then lost no save; 30 did before.
  A program that locks and removes such a file after `fstat`, without a read, now leaves a needless copy.
- **Open (last-fixes/01):** a `sendfile` of an empty file without `fstat`, followed by a lock and a removal: `TestKnownBugLockAfterAnEmptySendfileDropsTheSave`. The kernel answers it even for a direct handle.
  The [requests](../decisions/requests-that-are-equal.md) are those of a program that only locks, whose removal must leave no copy.
- **Size 0:** `tar` does not open such a file, so a later `rm` dropped the first save of another host's new file. A lookup by a program named `tar`, `gtar` or `bsdtar` now counts as the read.
- **Failed attempt:** to count every `stat` of a never-saved file as a read within one script. After `ls -l` or `du`, `rm` then left a copy, and a queue consumer got its job twice (mount-fixes/02, same finder).
  Both programs send the same requests as `tar`, so only the name separates them. Another program that trusts a size of 0 counts as `ls`.
- **First write:** the first report followed it by up to 1.5 s, and a file whose writer had set its mtime was never reported. Now the first write after each save returns only after a report, for which it waits up to 0.75 s.
  A lock holder sends that report without waiting, because a round trip would add half to each cycle of a contended lock.
- **Second regression:** with that report, a host that polled a file and took turns to replace it left a copy, and `TestHandles/concurrent-opens` failed in 6 of 12 runs. Those requests equal those of `sed -i`, and the design
  lets a write that follows a visible save replace it. So the first report now counts only for an unlink. A rename or a truncation still needs 1.5 s of unsaved writes: `TestKnownBugRenameOfAnEarlyCopyDropsAnotherHostsSave`.
- **Open:** the reader's host does not know of an `O_APPEND` write in the 250 ms before its save: `TestKnownBugArchiveRightAfterAnotherHostsAppendDropsItsSave`. A report would make each removal of an active log keep the whole log,
  where a rotation keeps only its unread lines. Nor does it know of a lock holder's write while the report is in transit, or of any write for 1.5 s after a failover or a move to another shard.
- **Cost:** the needless copies of that record now also follow a read on another host. Two bytes in each stored entry. One request for each edit of a saved file, which is one more round trip unless the writer holds a lock. The time was not measured.
- **Tests:** `TestArchiverOnAnotherHostKeepsTheWritesThatItCouldNotSee`, `TestHandleThatOnlyWaitedForALockLeavesNoCopy`. The model of the differential test predicts the copy of a new file, and omits the programs whose result depends on a report.
