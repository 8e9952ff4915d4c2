# An exclusive create failed for a deleted key

- **Found by** a review of the [check of new keys](create-ignored-earlier-put.md).
- **Symptom:** after an object client's delete had returned, `O_EXCL`, `link`, `symlink` and `mkdir` failed with `EEXIST` until its event arrived.
- **Cause:** the kernel answers those calls from its lookup, so the gateway never saw the create.
- **Fix:** if such a call's lookup finds a file, the mount repeats it with a flag. The gateway then sends a HEAD, unless the bucket has never had the file, and imports a delete.
- **Cost:** a call that fails with `EEXIST` takes another round trip, and a HEAD with its directory locked if the file is in the bucket. A successful call and a briefly held lock file pay no request.
- **Remaining:** the mount reads the call from `/proc`, so a caller that it may not trace, or one that uses io_uring, still gets `EEXIST` until the event. So does any caller while the HEAD fails, and the name of a prefix whose last key was deleted.
- **Tests:** `TestExclusiveCreatesStartFromADeleteWhoseEventIsLate`, `TestContendedLockFileOutsideTheBucketCostsNoRequest`.
