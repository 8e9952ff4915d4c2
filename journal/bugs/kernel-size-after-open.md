# An open left the size or the time of another revision in the kernel

- **Case:** mount/11, locks/23, history/10. **Found by** the independent tests of the mount and of the locks, and the independent check of the history.
- **Symptom:** `open` and `sendfile` during saves gave a truncated or zero-padded copy, and `fstat` gave the previous mtime.
- **Cause:** the open can reach a newer revision than its lookup. It then used direct I/O, which protects only `read`, and it compared only the sizes.
- **Fix:** an open raises the kernel's size if that may be too small. If it may be too large, the open returns `ESTALE`, and the retry opens exactly the revision that its lookup gave to a new node. Any difference in content expires the attributes.
- **Cost:** a retried open repeats its lookups, and a writer's can add a request to each. The time was not measured.
- **Tests:** `TestSendfileAfterOpenCopiesOneRevision`, `TestFstatOfNewHandleHasTheTimeOfItsRevision`.
