# Salvage deleted an intact object

- **Case:** sync/23. **Found by** the independent test of synchronization.
- **Symptom:** after a noncurrent version of its former hard link had expired, a `chmod` deleted a file's current object and left an empty conflict copy.
- **Cause:** the extents of one name can refer to the versions of another. Salvage unlinked any file with a missing extent, which released its own object.
- **Fix:** if the version that the entry was last synchronized with still exists, it supplies every extent that has not changed since. If bytes are
  still missing, the remainder becomes the `deleted-base` copy and the name returns to that version. Salvage also waits for the result of an export in transit.
- **Cost:** one more HEAD per salvage.
- **Tests:** `TestSalvageTakesUnchangedBytesFromTheIntactObject`, `TestSalvageKeepsTheIntactObjectOfAnOlderRevision`.
