# An exclusive create failed for a deleted key

- **Found by** a review of the [check of new keys](create-ignored-earlier-put.md).
- **Symptom:** after an object client's delete had returned, `O_EXCL`, `link`, `symlink` and `mkdir` failed with `EEXIST` until its event arrived.
- **Cause:** the kernel answers those calls from its lookup, so the gateway never saw the create.
- **Fix:** if such a call's lookup finds a file, the mount repeats it with a flag. The gateway then sends a HEAD, unless the bucket has never had the file, and imports a delete.
- **Cost:** a call that fails with `EEXIST` takes another round trip, and a HEAD with its directory locked if the file is in the bucket. A successful call and a briefly held lock file pay no request.
- **Regression,** found by an independent tester (a model): 20 waiters that polled an exported lock file made each other call in its directory take 0.3 s, and 57 s while that key's HEAD hung.
  Checks that find no delete now get 5% of a directory's time on one host, beyond a burst of 200 ms. A waiter beyond that budget sees the delete at a later attempt.
  Those calls now take 0.001 to 0.02 s. A HEAD that hangs still blocks the directory for 3 s each minute.
- **Remaining:** the mount reads the call from `/proc`, so a caller that it may not trace, or one that uses io_uring, still gets `EEXIST` until the event. So does any caller while the HEAD fails, and the name of a prefix whose last key was deleted.
- **Tests:** `TestExclusiveCreatesStartFromADeleteWhoseEventIsLate`, `TestContendedLockFileOutsideTheBucketCostsNoRequest`, `TestWaitersForAnExportedLockFileDoNotEachWaitForTheBucket`.
- **Test of the remainder:** `TestKnownBugExclusiveCreateOfAnUntraceableCallerFailsUntilTheEventOfADelete`.
