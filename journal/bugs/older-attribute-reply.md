# fstat of a new handle had the previous revision's mtime

- **Case:** the rest of history/10. **Found by** a failure of `TestFstatOfNewHandleHasTheTimeOfItsRevision` on a loaded machine.
- **Symptom:** with several readers and saves of one size, `fstat` gave the mtime of one revision and `read` the bytes of the next.
- **Cause:** the kernel kept the older of two overlapping replies. The mount invalidated the node when it sent the newer one, probably before the kernel had that inode.
- **Fix:** an open invalidates the attributes if the node's replies have had different times. The inode exists by then.
  In four runs of 55 s each with about 10,000 saves, the mismatches fell from 28 to 0.
- **Cost:** one notification and one GETATTR at the first open after a change.
- **Test:** `TestFstatOfNewHandleHasTheTimeOfItsRevision`, which shows the bug only in some runs.
