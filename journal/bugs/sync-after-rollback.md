# `sync` and strict mode did not wait for a rollback

- **Case:** hosts/19. **Found by** the independent test of programs on the mount.
- **Symptom:** after `mv f f.bak`, a new `f` and `mv f.bak f`, `sync` succeeded while the object was still the new `f`. A strict reader went back in time.
- **Cause:** a file counted as exported if its last export had its present key, although another version had replaced that one. The scan of `recover` made the same test.
- **Fix:** a rename that returns a file to the key of its last export counts as a change.
- **Cost:** a rename and its immediate reversal write one more version.
- **Test:** `TestStrictReaderWaitsForAFileThatHasReturnedToItsKey`.
