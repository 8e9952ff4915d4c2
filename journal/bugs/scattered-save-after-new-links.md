# New hard links made a scattered save fail

- **Found by** a test of the extent limit.
- **Symptom:** `fsync` gave `EFBIG` for 16,000 accepted writes, after the file had gained 9 names.
- **Cause:** the gateway's limit counts the extents of all names, and the mount joined extents only during a write.
- **Fix:** after that refusal the mount reads the link count, joins extents down to its share and saves again.
- **Cost:** a refused request and the rewritten ranges. Writes that are [too sparse to join](sparse-writes.md) still fail.
- **Test:** `TestScatteredSaveSucceedsAfterItsFileHasGainedLinks`.
