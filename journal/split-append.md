# One O_APPEND call was split by another writer

mount/01 = history/11, found by the independent tests of the mount and of histories. Records of 2 MiB, or of 300 buffers, had another process's bytes inside them.

**Cause.** The kernel splits a call after 256 pages or buffers, and a save could come between two requests.

**Fix.** For a request of at least 256 bytes, the mount reads the call's length from `/proc/TID/syscall`. If more follows, the first request keeps the handle's operation mutex
until the last, or for 2 s without another. `O_SYNC` saves after the last.

**Still open.** A request has neither the call's length nor its buffer count, so a call stays unprotected if the mount may not trace its caller, or if it comes from io_uring or `io_submit`:
`TestKnownAppendByIOSubmitIsSplit`.

**Cost.** One read of `/proc` per such append, and one of the caller's memory for `writev`. The time was not measured.

**Tests.** `TestAppendOfSeveralRequestsIsNotSplit`, `TestAppendThatEndsAtBadAddressKeepsItsWrittenBytes`.
