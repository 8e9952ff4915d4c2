# An edit loses the bytes of a permanently deleted version

- **Case:** K2, open. **Found by** the project's own review.
- **Symptom:** if a client deletes the base version by id between a partial save and its export, only the written bytes remain, as a `deleted-base` conflict copy.
- **Cause:** the save refers to the unchanged bytes in that version, and only Object Lock could protect it.
- **Failed attempt:** each partial save waited for its export. While the store throttled reads of the base, `close` then failed with `EIO` after 60 s,
  which broke `TestSalvageKeepsTheIntactObjectOfAnOlderRevision`. Every `fsync` would also store a full version.
- **No complete fix exists:** unless someone has read them, the unchanged bytes are only in that version. So `close` must either read them all or return without them, and the attempt above shows that it cannot wait for those reads.
  Copying the base into chunks needs the same reads. A read with a short timeout would protect small files on a healthy store, but adds a GET to each `fsync` that follows an export. It was not built.
- **Partial fix:** if the gateway's memory cache has the whole version as one range, the export takes the bytes from there. That costs one lookup after a failed read.
  A prototype that searched all cached ranges saved 4 of 4 files of 100 KB that had been read first, and none that was unread or had 12 MiB. Without it none of the 12 was whole.
- **Tests:** `TestEditKeepsTheCachedBytesOfADeletedBase`, `TestKnownBugEditLosesTheBytesOfADeletedBase`.
