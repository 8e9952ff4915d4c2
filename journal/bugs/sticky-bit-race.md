# A racing rename ignored the sticky bit

- **Case:** calls/02. **Found by** the independent test of system calls.
- **Symptom:** in a `1777` directory, a user's `rename` or `unlink` took a file that another user had just put at the name from another host.
- **Cause:** only the kernel checked the sticky bit, against the inode of its lookup.
- **Fix:** the request names the owner for whom the caller was checked, and the shards of the source and the target refuse another. That also replaces the mount's own check on a squashed host.
- **Cost:** three fields in the requests.
- **Test:** `TestRacingCallsRespectTheStickyBit`.
