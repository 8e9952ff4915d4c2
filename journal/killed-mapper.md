# A killed process published half of a mapped rewrite

mount/15, found by the independent test of the mount. It showed if the process had closed its descriptor, and was a daemon or had its pages written back before the kill.

**Cause.** No request names such a process at its exit, and `/proc` had forgotten it by the last close.

**Fix.** The mount holds a pidfd of each process that faults on a writable handle. If one is killed while the handle has unsaved stores, they become a conflict copy. If one
exits and the handle stays open, the forks that have the mapping are watched too. The exit status of a reaped process needs Linux 6.15.

**Still open.** A fork that stores only to cached pages causes no request: `TestKnownKilledForkThatStoredToCachedPagesIsPublished`. Searching for it during a write-back
could deadlock, because that reads the memory map of a process that waits for the write-back.

**Cost.** One descriptor and one goroutine per mapping process. The time was not measured.

**Test.** `TestKilledMapperWithoutDescriptorLeavesPreviousRevision`.
