# A write after a child's append became a needless conflict copy

- **Case:** K24, seed 6049. **Found by** the [differential test](../decisions/differential-test.md).
- **Symptom:** a child read a file through an `O_APPEND` handle, its parent rewrote the file, and the child appended. The parent's next write was missing from the file, even after the child's `fsync`.
  No data was lost: the write was in a conflict copy. It showed in every run, and needed neither load nor `O_SYNC`.
- **Cause:** the relatives of a handle follow its merged save when that handle advances. An appender that has read an older revision defers its advance, so they never did, and saved from a stale base.
- **Failed attempt:** after a deferred merge, the writable relatives to whose content the new revision only appended followed it (e089d57). One that had never been read then
  overwrote another host's append with no conflict copy (last-fixes/03, found by the last independent test). That is worse than a needless copy, so the change was undone.
- **Fix:** the same advance, but a relative that was never read follows only if the new revision adds nothing but its program's own append. One that was read keeps the
  appends of others as [unread](unread-append.md). In 144 combinations of reads, appends and later writes, each append that the previous code kept was kept.
- **Limit:** if another program has appended too, the write of a relative that was never read still becomes a conflict copy.
- **Cost:** one more call after such a save.
- **Tests:** "parent follows the merged append" in `TestShrunkProgramsPass`, `TestUnreadRelativeOfADeferredMergeKeepsAnotherHostsAppend`.
