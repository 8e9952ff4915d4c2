# One O_APPEND call was split by another writer

mount/01 = history/11, found by the independent tests of the mount and of histories. Records of 2 MiB, or of 300 buffers, had another process's bytes inside them.

**Cause.** The kernel splits a call after 256 pages or buffers, and a save could come between two requests.

**Fix.** For a request of at least 256 bytes, the mount reads the call's length from `/proc/TID/syscall`. If more follows, the first request keeps the handle's operation mutex
until the last, or for 2 s without another. `O_SYNC` saves after the last.

A root mount without `CAP_SYS_PTRACE`, as in a default container, reads both with the caller's file system ids, unless Yama forbids it or the caller may not dump core.

For an `io_submit` of one request, it reads that from the caller's memory.
The length is unknown if the mount may not trace the caller, and for io_uring and an `io_submit` of several requests. A request of a full 256 pages then counts as continued, until a shorter one,
the thread's `fsync` or `close`, 2 s without another, or 10 s in all.

**Still open.** A request has no buffer count, so a call of unknown length with over 256 short buffers can be split: `TestKnownBugVectoredAppendOfUntraceableWriterIsSplit`.
So can a synchronous one, each of whose requests may be the last.
Any request of 256 bytes or more can be such a piece, and the kernel does not report the end of a call. To wait after each would delay every other appender of the file, and still be a guess.
Two other ways were rejected from reading. The count of write calls in `/proc/TID/io` shows the end of a `writev` under Yama, but never changes for io_uring or `io_submit`, whose appends would then each wait 2 s.
A request of 2,048 pages would hold every `writev` of 1 MiB, but the kernel allows 256 unless the administrator raises `fs.fuse.max_pages_limit`.

**Cost.** One read of `/proc` per such append, and one of the caller's memory for `writev`. The time was not measured.
With the caller's ids, an append of 300 bytes took 430 to 460 µs instead of 150 to 160 µs, in three runs each on a saturated machine.
An append of unknown length that ends with a full request is published up to 2 s late, and a series of them up to 12 s. That exceeds the promised 250 ms, and is accepted because a split record is worse.

**Tests.** `TestRootMountWithoutTracingDoesNotSplitAVectoredAppend`, `TestLargeAppendOfUnknownLengthIsNotSplit`, `TestAppendOfSeveralRequestsIsNotSplit`, `TestAppendThatEndsAtBadAddressKeepsItsWrittenBytes`.

**Why no mount can close it.** Without tracing, one `writev` of 512 buffers and two of 256 send the same two requests from the same thread. Only the kernel's count of that thread's calls differs,
and `/proc/TID/io` has none for io_uring and `io_submit`, and is unreadable for a process that may not dump core. For the remaining callers under Yama that count would work, at one read of `/proc`
for each append of 256 bytes and a poll before each other writer's append. That was not built. A mount that runs as root is not affected for `write` and `writev`.
