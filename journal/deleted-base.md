# An edit loses the bytes of a permanently deleted version

- **Case:** K2, open. **Found by** the project's own review.
- **Symptom:** if a client deletes the base version by id between a partial save and its export, only the written bytes remain, as a `deleted-base` conflict copy.
- **Cause:** the save refers to the unchanged bytes in that version, and only Object Lock could protect it.
- **Failed attempt:** each partial save waited for its export. While the store throttled reads of the base, `close` then failed with `EIO` after 60 s,
  which broke `TestSalvageKeepsTheIntactObjectOfAnOlderRevision`. Every `fsync` would also store a full version.
- **Not tried:** copying the base into chunks at each save. It needs the same reads, and replicates a whole file for a change of one byte.
- **Test:** `TestKnownBugEditLosesTheBytesOfADeletedBase`.
