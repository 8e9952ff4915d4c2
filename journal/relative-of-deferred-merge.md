# A write after a child's append became a needless conflict copy

- **Case:** K24, seed 6049. **Found by** the [differential test](differential-test.md).
- **Symptom:** a child read a file through an `O_APPEND` handle, its parent rewrote the file, and the child appended. The parent's next write was missing from the file, even after the child's `fsync`.
  No data was lost: the write was in a conflict copy. It showed in every run, and needed neither load nor `O_SYNC`.
- **Cause:** the relatives of a handle follow its merged save when that handle advances. An appender that has read an older revision defers its advance, so they never did, and saved from a stale base.
- **Fix:** after a deferred merge, the writable relatives to whose content the new revision only appends follow it. They keep every byte that they have shown, so no read can mix.
- **Not done:** the same for a relative that has also missed a rewrite. The save can run between two of its reads. Its next write still becomes a conflict copy.
- **Cost:** one more request for each save of such an appender, while such a relative is open.
- **Test:** `TestShrunkProgramsPass`, "parent follows the merged append of a child that has read an older revision".
