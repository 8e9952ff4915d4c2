# Writes through io_uring overwrote each other

A [probe at the start](failing-open-without-tracing.md#io_uring) has since replaced the fix below.

- **Case:** clients/01. **Found by** the independent test of the clients.
- **Symptom:** Node saved 512 KiB of a 2 MB file, and one read of a 10-byte file returned its bytes six times. Every call succeeded.
- **Cause:** a kernel defect, which each writable handle exposed by `FOPEN_DIRECT_IO`. Some versions of `fs/fuse/file.c` send each asynchronous call on such a file through `fuse_direct_IO`, which does not advance `ki_pos`.
- **Fix:** a process that has a ring or has loaded liburing gets cached descriptions, as on kernels before 6.6.
- **Verified by emulation:** the case showed on one build of Linux 7.3. A later build has the defect only [with `FUSE_ASYNC_DIO`](../decisions/minimal-fuse-server.md). With that flag added to the mount, a descriptor from after the ring
  wrote `abcd`, and one from before it `cd..`. The test runs without that flag, so there it fails without the fix only at its check of the page cache.
- **Failed attempt:** refusing a ring request that repeats the file position on a direct description. A request does not say whether its offset was explicit, so that also refuses correct programs, on every kernel.
- **Failed attempt:** the page cache for every writer. Under that emulation it corrected the descriptor from before the ring, but not the reads with `O_APPEND`. It also weakens the advance
  under another file's lock for all programs, and `TestHandleThatOnlyWaitedForALockLeavesNoCopy` failed with it.
- **Open:** the flag cannot change after the open. So such a kernel still repeats offsets for a descriptor from before the ring, for reads with `O_APPEND`, and for another user's process on a mount that is not root.
- **Cost:** one read of `/proc/PID/maps` for each writable open. The time was not measured.
- **Tests:** `TestRingAdvancesTheFilePosition`, `TestKnownBugRingThatIsCreatedAfterTheOpenCannotUseTheFilePosition`.
