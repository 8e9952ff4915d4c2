# An open through /proc/self/fd returned an older revision

- **Case:** locks/09. **Found by** the independent test of the locks.
- **Symptom:** for 20 ms after an `O_PATH` open, a reopen missed another host's save.
- **Cause:** the open took any recent lookup of its thread for part of its own system call.
- **Fix:** it does so only if `/proc` showed that the lookup was made by an open, or in a retry.
- **Cost:** one request for each read-only open on a mount that is not root. The time was not measured.
- **Tests:** `TestReopenAfterLookupReturnsTheNewestRevision`.
