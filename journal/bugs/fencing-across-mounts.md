# An expired holder wrote through another mount of its host

locks/04, locks/12 and part of K16, found by the independent test of locks and in the documented limits. The holder overwrote the next holder's save through a second mount,
or after a restart if it used a bind mount, had received its descriptor, or an earlier mount of the directory had ended late.

**Cause.** The registry of holders belonged to a directory, was read only at the start, and was deleted by name. Descriptors of a mount that was still in the mount table were skipped.

**Fix.** Each mount has its own registry file, which the mounts with the same host name and a common authority map. It has the holders, the lost ones, and the time before which no lock
expires. That time bounds the deadline of each mutation on the other mounts. Once it has passed, the holders' changes wait there until the mount renews, reports the loss or ends.
Descriptors are matched by device and inode. A user without `XDG_RUNTIME_DIR` gets a directory in `/tmp`.

Mounts of different users share no registry.

**Cost.** With one mount, two more mutex acquisitions per change. With several, one read of shared memory for each, and inspections of `/proc` only while one is
unrenewed or has lost locks. While an ended mount has holders, `/proc` is searched every 10 s. The time was not measured.

**Tests.** `TestExpiredHolderIsFencedOnAllMountsOfItsHost`, `TestRestartedMountFencesHolderOfBindMountAfterLazyUnmount`. The directory in `/tmp` has no test.
