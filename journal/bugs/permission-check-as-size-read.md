# A lock holder got a conflict copy after it opened a bind-mounted file

- **Case:** apps/02, a regression from [read-in-another-thread](read-in-another-thread.md). **Found by** the independent test of ordinary programs.
- **Symptom:** a sole lock holder read the newest revision through a bind mount or `/proc/self/fd`, and wrote through an older descriptor. Its save became a conflict copy.
- **Cause:** the permission check of the open is a GETATTR of the older descriptor's kernel inode, and counted as a read of its outdated size.
- **Fix:** a GETATTR without a handle counts only if its caller can be in `stat`, and the reply has the handle's own size.
- **Cost:** one read of `/proc` for such a request, if the host has taken a lock since the open. The time was not measured.
- **Test:** `TestWriteAfterStaleReadInAnotherThreadKeepsBothUpdates`, variants `reopened` and `fstat-in-pool`.
