# Scattered writes were stored with their holes

- **Case:** guards/18. **Found by** the independent test of the guards.
- **Symptom:** 34,000 writes of one byte took 509 MiB on each replica, and more at a larger distance.
- **Cause:** above 32,768 unsaved extents, the mount joins the densest 1,024, whatever lies between them.
- **Fix:** the write fails with `EFBIG` if that would store over 16 MiB of holes, and over 256 times the data. A higher count would only move the threshold, since one request carries all extents.
- **Cost:** such a program must save earlier. As after any failed write, the handle cannot be saved.
- **Test:** `TestWritesThatAreTooSparseToJoinAreRefused`.
