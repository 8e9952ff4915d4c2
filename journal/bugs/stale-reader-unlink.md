# A program that read and unlinked a file dropped a PUT

- **Case:** hosts/13. **Found by** the independent test of several hosts.
- **Symptom:** a PUT replaced a file that a program such as `gzip` had read. The program then unlinked the file, and the PUT was only a noncurrent version.
- **Cause:** only a save, a create, a link and a rename carried what their process had last read.
- **Fix:** an unlink does too. The gateway keeps a later object write as a conflict copy, unless a save has since overwritten it or it was a copy in place.
  The unlink of a backup whose former name has a new file makes no second copy.
- **Regression:** the unlink of a new file restored an earlier PUT of its name, and that of a file write which was copied in place kept the write (mount-fixes/04, found by the independent retest).
  The object write must now be the one whose bytes the file has.
- **Second regression:** that correction skipped every copy in place of a file write, also of an append to the unread PUT (last-fixes/02, found by the last independent test).
  It now skips one only if `Stat.CopyFloor` shows that the bytes do not extend an object write. A copy that gets a new ETag, as that of a multipart export does,
  has no such floor, so a stale reader's unlink keeps it.
- **Edits:** any save that changed a byte of the PUT counted as its overwrite, so the unlink dropped the other bytes (with desktop/02, found by the independent test of desktop programs).
  `Entry.IsEditOfImport` now says that each save has kept some bytes, which costs one byte in each entry. Several edits that together cover the PUT leave a needless copy. An edit after a rename to another name still counts as an overwrite: `TestKnownBugUnlinkAfterARenameAndAnEditDropsAnUnreadPut`.
- **Large trees:** only exact records count, or `mv` of a large tree to another file system would leave a copy of each object. A process lost all of them after each 65,000 files, so that `mv` dropped a PUT
  (desktop/03, found by the independent test of desktop programs). A full table now becomes a sorted run of 3 MiB, and a process keeps 16 of those: about a million files, and up to 57 MiB instead of 9 by calculation.
  `TestUnlinkAfterTheReadOfALargeTreeReportsTheRead` shows that, and `TestKnownBugUnlinkAfterAMillionReadsForgetsTheFirst` the remaining limit.
- **Cost:** a process that once read a file, and deletes a later PUT on purpose without reading it, gets a needless copy. Its `rmdir` then fails once. One read of `/proc` for each unlink. The time was not measured.
- **Tests:** `TestStaleReaderThatUnlinksFileKeepsThePut`, `TestUnlinkAfterACopyInPlaceLeavesNoCopy`. The checker requires the copy too.
  `TestUnansweredDeleteRestoresNoEarlierUpload` now unlinks in a new process, because its polling process was such a reader.
