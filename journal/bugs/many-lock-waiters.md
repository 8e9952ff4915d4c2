# Lock waiters used up a host's calls

locks/11 = guards/12, found by the independent tests of locks and of guards. With over 1,024 waiters a lock passed on about once a second, and the host's lease could expire.

**Cause.** Each waiter kept a call open, and a gateway serves 1,024 calls of a host.

**Fix.** Only the oldest 512 waiters keep a call open. The others test the lock once a second, at most 128 at a time.

With that alone, 335 of 4,500 waiters had the lock in 40 s. A profile showed that each grant computed the attributes of every handle of the file, each of which visits all handles. It now skips handles that never advanced.

**Cost.** A waiter beyond the first 512 learns of its grant up to 1 s late.

**Test.** `TestLockPassesThroughMoreWaitersThanAHostHasCalls`.
