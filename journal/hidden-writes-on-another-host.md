# An archiver on another host dropped the writes that it could not see

- **Case:** hosts/02. **Found by** the independent test of several hosts.
- **Symptom:** one host wrote a document. Another archived it, and got the previous revision or an empty file. The writer saved, the archiver removed the file, and the saved bytes were in no file.
- **Cause:** a mount recorded an [incomplete read](hidden-writes.md) only for the writes of its own handles.
- **Fix:** a read-only open adds the same record if the file was never saved, or if the reply has `HasUnsavedChanges`. The leader sets that from the reports that advance the mtime of a file in progress.
- **Regression:** `flock(1)` opens the file before it waits, and a polling script reads it early, so both left a copy of a file that they then read whole (mount-fixes/01 and 03, found by the independent retest).
  The record now ends when a lock advances a handle that has read nothing. One for another host's writes also ends when any process on the reader's host reads a newer revision.
  The read of an empty file then did not count, because the kernel answered it (last-fixes/01, found by the last independent test). Such a handle now bypasses the page cache.
  A reader that trusts a size of 0 or uses `sendfile`, and then locks and unlinks the file, still drops the save.
- **Open:** `tar` does not open a file of size 0, so a later `rm` drops the first save of another host's new file: `TestKnownBugArchiveOfAnEmptySizeDropsAnotherHostsFirstSave`.
- **Failed attempt:** to count the `stat` of a never-saved file as a read within one script. After `ls -l` or `du`, `rm` then left a copy, and a queue consumer got its job twice (mount-fixes/02, same finder).
- **Limit:** the first report follows the first write by up to 1.5 s. Until then, and as long after a failover or a move to another shard, the reader's host cannot know of changes to a saved file.
  Nor is a file reported whose writer has set its mtime. The removal then replaces a visible save without a copy, as the design permits:
  `TestKnownBugArchiveRightAfterAnotherHostsWriteDropsItsSave`.
- **Not done:** a report before the first write returns. That would add a round trip to each edit.
- **Cost:** the needless copies of that record now also follow a read on another host. One byte in each stored entry. The time was not measured.
- **Tests:** `TestArchiverOnAnotherHostKeepsTheWritesThatItCouldNotSee`, `TestHandleThatOnlyWaitedForALockLeavesNoCopy`. The model of the differential test predicts the copy of a new file, and omits the programs whose result depends on a report.
