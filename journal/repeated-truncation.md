# An extension repeats a truncation over a later write (open)

- **Case:** repeated-truncation. **Found by** the independent review of the checks, with seed 4748 of the differential invariants.
- **Symptom:** a process opens a file with `O_TRUNC`, writes through an older handle, and extends the file by `ftruncate` on the first.
  It closes the writer and then the other handle. The file has only zeros, and no conflict copy has the saved bytes.
- **Cause:** not traced. Probably the extension makes the whole truncation count as later than the write.
- **Fix:** not attempted.
- **Test:** `TestKnownBugExtensionRepeatsATruncationOverALaterWrite`.
