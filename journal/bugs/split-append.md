# One O_APPEND call was split by another writer

Records of 2 MiB, or of 300 buffers, had another process's bytes inside them. The independent tests of the mount and of
histories found it.

**Cause.** The kernel splits a call after 256 pages or buffers, and a save could come between two requests. A request
has no buffer count and no mark of the call's end, so any request of 256 bytes or more can be a piece.

## A call of known length

The mount reads the length from `/proc/TID/syscall`, and for `writev` and an `io_submit` of one request from the
caller's memory. If more follows, the call keeps the handle's turn until its last request, or for 2 s without another.
`O_SYNC` saves after the last.

## A call of unknown length

The length is unknown if the mount may not trace the caller, and for io_uring and an `io_submit` of several requests.

| Option | Result |
|---|---|
| Count a request of 256 full pages as continued, for up to 10 s | The first fix. It split each `writev` of over 256 short buffers, and published whole mebibytes up to 12 s late |
| Wait after each request of 256 bytes | Delays every other appender, and is still a guess. Not built |
| The count of write calls in `/proc/TID/io` | Never changes for io_uring, and is unreadable if the caller has a capability that the mount lacks. Not built |
| Requests of 2,048 pages | Needs the administrator to raise `fs.fuse.max_pages_limit`. Not built |
| A notification that waits for the inode's lock | Only those about entries take such a lock, and only of a directory or a named child. Not built |
| **A request of the mount's own that takes the inode's lock** | Chosen |

The kernel holds the inode's lock for the whole call, whichever interface has made it. So each request that may be a
piece keeps the turn, and the call ends when another request holds that lock. If a save needs the turn first, a thread
of the mount looks up a private name, gets the writer's node, and calls `removexattr` on it. That request arrives between
two calls. It costs a few FUSE requests for a save, and nothing for an append.

A synchronous direct append must be saved before the reply to its last request, which no later request can arrange.
So a write-only `O_SYNC` appender uses the page cache, after which the kernel sends an `FSYNC`.

**Wrong guess.** An earlier version of this entry said that no mount can close the bug, because one `writev` of 512
buffers and two of 256 send the same requests. They do, but only the two release the lock in between.

**A deadlock of the first version.** The private name was in the mount's root, so its lookup waited for the root's lock.
An exclusive create held that while it waited for the save, and the appender kept its call alive, until the timeout of
60 s. The name is now in a private directory, whose entry stays in the kernel
(`TestUntraceableAppenderDoesNotBlockACallThatLocksTheRoot`).

**Limits.** A synchronous call of unknown length is still saved piece by piece if it bypasses the page cache: with
`RWF_DSYNC`, `O_RDWR` or shared opens. Those pages could be read at an offset that a merge then changes. A mount that
cannot reach its own mount point, as after `umount -l`, cannot take the lock. If the kernel has dropped the entry of
the private directory and the root stays locked for 2 s, the call counts as ended. A rename or link by another thread of
the writer holds the inode's lock while it saves, and so waits 2 s: a rename does not name the node that it has locked.

**Tests.** `TestVectoredAppendOfUntraceableWriterIsNotSplit` failed in all four cases before, in two of two runs.
The differential test passed its 600 programs with a build that takes the length of every append for unknown.
Also `TestLargeAppendOfUnknownLengthIsNotSplit`, `TestAppendOfSeveralRequestsIsNotSplit`,
`TestUntraceableWriterAppendsThroughTakeovers` and `TestAppendThatEndsAtBadAddressKeepsItsWrittenBytes`.
