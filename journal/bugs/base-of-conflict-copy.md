# A conflict copy mistook or missed the version that it was made from

- **Cases:** late-sync/02 and late-sync/03, regressions of 01bd61b. **Found by** the independent test of the last sync fixes.
- **Symptom:** a rewrite that lost to another host's saves had no tags if 4 exports had followed its base, or if that base was empty or unexported.
  A rewrite that lost to a PUT of the same size and a delete got the public tag of that PUT, and no KMS key.
- **Cause:** the export identified the base only by its size, among the last 4 versions.
- **Fix:** if only saves have followed the base, the copy inherits from the same versions as the winner. Otherwise it inherits from the version that the base refers to,
  which the mount sends as `SaveRequest.BaseObject`. The size decides only if there is none, and matches only an export that precedes the winning object write.
- **Rejected:** counting every delete as a replacement, which misses the base after a plain delete.
- **Cost:** one optional field in a save that needs a conflict copy, and up to 4 more HEADs when the size decides.
- **Limits:** once the [record of the base](conflict-copy-of-an-unexported-base.md) has expired, a save that loses to an object write gets only the encryption if its base is empty, or refers to no version and is not among the last 4.
  If such a base is followed by a PUT, an export of the same size, and another PUT or a delete, the copy inherits from that export. Both follow from the code and were not run.
- **Tests:** `TestConflictCopyOfSaveThatLosesToSavesKeepsTheTags`, `TestConflictCopyIgnoresPutWithTheSizeOfItsBase`.
