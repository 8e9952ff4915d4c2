# A rename without a feed keeps an emptied subdirectory

- **Case:** review/01. **Found by** the [fourth review of the checks](fourth-review-of-changed-checks.md). It is open, and b4d552a has it too.
- **How it showed:** without a feed, an object client deletes `old/5/0`, the only key of an imported implicit directory. A program then renames `old` to `new`.
  The bucket gets the marker `new/5/`, in 5 of 5 runs. No content returns or is lost.
- **Cause:** not traced. Probably the rename imports the delete, and moves the empty directory before it is pruned.
- **Fix:** none was attempted.
- **Test:** `TestKnownBugRenameWithoutAFeedKeepsAnEmptiedSubdirectory`, which logs the marker and fails on any other difference.
