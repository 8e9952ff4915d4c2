# A rename kept an emptied subdirectory

- **Case:** review/01. **Found by** the [fourth review of the checks](../decisions/fourth-review-of-changed-checks.md).
- **How it showed:** without a feed, an object client deleted `old/5/0`, the only key of an imported implicit directory. A program then renamed `old` to `new`.
  The bucket got the marker `new/5/`, in 5 of 5 runs. No content returned or was lost.
- **Cause:** the import of the delete queues a check that prunes the directory. The walk of the rename replaced it with the check of a file program, which writes a marker.
- **Fix:** the walk keeps a queued prune, unless the program has renamed that directory itself.
- **Cost:** an implicit directory that had only emptied subdirectories disappears after its rename, as it would have without one.
- **Test:** `TestRenameDoesNotKeepAnEmptiedSubdirectory`.
