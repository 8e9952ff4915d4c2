# A rewrite after fstat dropped another host's append

- **Case:** apps/07. **Found by** the independent test of ordinary programs.
- **Symptom:** a Java program read a file, another host appended, and the program rewrote it with `FileChannel.truncate`. The append was in no file.
- **Cause:** that method calls `fstat`, which extended the handle. Its save then had the newest revision as its base.
- **Fix:** a writable handle that has been read remembers which appended bytes it has not read. If it truncates or overwrites one, its save becomes a conflict copy, as it does without the `fstat`.
  A lock ends the record. So does a save of its process through another handle, or a later read through one
  (retest-mount/03, found by the independent retest of the mount).
- **Not done:** the same for a handle that has never been read, so that a logger can still empty a shared log when `fstat` shows that it is large.
  Nor for the write of a lock holder, whose record can lie in a hole of the extension.
- **Open:** a read by path before the `fstat` does not count (retest-mount/12): `TestKnownBugAppendThatIsReadByPathBeforeFstatCausesANeedlessCopy`. Without the `fstat` that save is a copy too.
  The read history cannot decide it, because it counts an open as a read.
- **Open:** the read-ahead of another handle counts as a read, so a rewrite after a `sendfile` of the first bytes drops the append (late-mount/04, found by the last independent test of the mount):
  `TestKnownBugReadAheadByPathCountsAsAReadOfTheAppend`. A failed attempt counted only direct reads. A plain read by path can fill the page cache too, and then got the needless copy of retest-mount/03 again.
- **Cost:** a needless copy if a program that has read the file discards an append on purpose, without reading it or taking a lock.
- **Test:** `TestRewriteAfterFstatKeepsTheAppendThatItHasNotRead`. The model of the differential test has the same rule.
