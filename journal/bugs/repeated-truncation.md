# An extension repeated a truncation over a later write

- **Case:** repeated-truncation. **Found by** the independent review of the checks, with seed 4748 of the differential invariants.
- **Symptom:** a process opened a file with `O_TRUNC`, wrote through an older handle, and extended the file by `ftruncate` or `fallocate` on the first.
  It closed the writer and then the other handle. The file had only zeros, and no conflict copy had the saved bytes.
- **Cause:** a handle recorded only the order of its last change, so the extension made the truncation count as later than the write.
- **Fix:** each resize records its own order, and removes only the earlier bytes beyond its size. `fallocate` removes none.
- **Cost:** 16 bytes for each `ftruncate` between a truncation and the first write.
- **Test:** `TestExtensionDoesNotRepeatATruncationOverALaterWrite`.
