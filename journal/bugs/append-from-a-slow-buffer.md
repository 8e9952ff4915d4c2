# An append was split if its buffer took 2 s to page in

- **Found by** an independent tester (a model).
- **Symptom:** one `write` of a mapped document had another host's lines in its middle.
- **Cause:** 2 s without a request counted as the end of the call.
- **Fix:** after 2 s the mount asks for the lock of the kernel's inode, which the call holds until it ends. No page fault waits for such a call.
- **Regression, fixed:** at first only the call's own faults were exempt. An independent tester (a model) let two processes each append a mapping of the other's file, and both waited until their timeout.
- **Rejected:** reading the caller's system call again. Two calls of equal length look alike, and not every caller can be traced.
- **Cost:** a call whose buffer never arrives delays the file's other users on that host, as on a local disk.
- **Tests:** `TestAppends`.
