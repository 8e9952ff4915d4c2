# A record save reverted another lock holder's truncation

- **Case:** desktop/01. **Found by** the independent test of the mount.
- **Symptom:** one process locked the tail of a table, removed the last record with `ftruncate`, and saved. Another had locked the first record earlier, and then saved it. The removed record was back, with no conflict copy.
- **Cause:** no save could merge with a revision that shortens the file. The rule that written bytes beat a truncation alone then published the writer's whole base, although it is meant for saves that race.
- **Fix:** a lock holder's truncation without writes counts as a write of everything after the retained bytes. Another holder's save of those merges with it, and keeps the shorter size. It needs cluster version 3.
- **Model:** the differential test predicted the old result. It now predicts the merge, and omits it if a lock is uncertain, or the writer has resized or mapped the file.
- **Limits:** a save that writes at or after the new end, or extends the file, still beats the truncation. If the truncation comes with writes, or over NFS after the record's save, the second save still becomes a conflict copy.
- **Cost:** one written range for each such truncation.
- **Tests:** `TestRecordSaveKeepsAnotherLockHoldersTruncation`, "record save merges" in `TestShrunkProgramsPass`.

## The record is saved first

- **Found by** an independent tester (a model): the truncation then failed with `EIO`, and became a conflict copy.
- **Fix:** the mount repeats a truncation without writes on the newer revision, if only lock holders have saved since, and the size and the removed bytes are unchanged.
- **The same mistake elsewhere:** an export makes every byte look changed. A lock that advanced such a handle after an export therefore dropped its truncation without an error. The mount now compares those bytes too.
- **Not done** for a truncation with writes. A lock does not advance such a handle, so a merge could publish a value from a stale read.
- **Cost:** two more round trips for such a save, and after an export a read of the removed bytes in both revisions.
- **Tests:** `TestLockedTruncationMergesWithAnEarlierSaveOfAnotherRecord` and `TestLockedTruncationOutlastsALockAfterTheExportOfAnotherRecord`, which failed before, and `TestLockedTruncationLosesToAnEarlierSaveOfItsTail`.
