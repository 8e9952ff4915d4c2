# A mapping hid a lock holder from fencing

- **Found by:** an independent tester (a model).
- **Symptoms:** a process locked a file, mapped it and closed the descriptor. After its lease had expired it still replaced the next holder's document.
  Another rewrote a document by `O_TRUNC`, `ftruncate`, `mmap` and `close` under a lock, and the expiry published the zeros.
- **Cause:** the mount took "no descriptor in `/proc`" for "the description is closed". A mapping keeps a description and its `flock`, and so does the file table of an io_uring.
- **Fix:** a process has a description if it has a descriptor, a mapping, or a ring with registered files. That decides who is fenced, when the registry of a killed mount forgets a holder, and whether a close can be the last.
- **Rejected:** to fence the opener until the RELEASE. A parent that has closed its descriptor would stay fenced for as long as a child keeps it.
- **Cost:** one read of `/proc/PID/maps` at the close of a file that was only extended, and at a change by a relative of a fenced process.
- **Not tested:** the ring. A descriptor that is in flight in a socket is still hidden.
- **Tests:** `TestHolderWhoseMappingKeepsItsLockIsFenced`, `TestExpiryDiscardsTheTruncationOfAHoldersMappedRewrite`.
