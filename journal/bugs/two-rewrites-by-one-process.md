# Two threads published half of each rewrite

- **Case:** mount/14. **Found by** the independent test of the mount.
- **Symptom:** both opened with `O_TRUNC`. The second, shorter content was followed by the tail of the first.
- **Cause:** a handle follows a save of its own process, and forgot its truncation when it did.
- **Fix:** it keeps the create or truncation, as it does across an append. A write into bytes that it has not read restores that draft, and its save becomes a conflict copy.
- **Cost:** a conflict copy where a local file system would mix the two writes. Not measured.
- **Tests:** `TestTwoRewritesByOneProcessAreNotMixed`.
