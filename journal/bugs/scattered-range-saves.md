# Concurrent scattered saves expired a healthy host's lease

record/07, found by the independent check of the request record. 30 lock holders each saved 16,000 records of one file at once, and 12 to 19 got `EIO`.

**Cause.** After a refused merge, `rebaseOnto` inserted each write into the list of extents. That is quadratic, and holds the mutex that the renewal of locks needs.

**Fix.** One `Overlay`. In one run of the case, no call failed. The fix has no known cost.

In that run, 8 saves became conflict copies because others overtook them 16 times. One save succeeds in each round, so N concurrent saves need up to N rounds.
A save now retries for three quarters of the mount's timeout, and only then becomes a copy. Such an `fsync` can take that long.

**Still open.**

- The mount limits a draft's extents by the number of names at each write. Links that are added later can make its `fsync` fail with `EFBIG` until they are removed.
  A check in `link` would not help, because no gateway knows the draft.

**Tests.** `TestRebaseBuildsTheExtentListOnce`, `TestConcurrentRangeSavesMerge`, and the expected failure in `test/contract/scattered_saves_test.go`.
