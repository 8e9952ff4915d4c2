# A killed process published half of a mapped rewrite

mount/15, found by the independent test of the mount. It showed if the process had closed its descriptor, and was a daemon or had its pages written back before the kill.

**Cause.** No request names such a process at its exit, and `/proc` had forgotten it by the last close.

**Fix.** The mount holds a pidfd of each process that faults on a writable handle. If one is killed while the handle has unsaved stores, they become a conflict copy. If one
exits and the handle stays open, the forks that have the mapping are watched too. The exit status of a reaped process needs Linux 6.15.

A fork that stores only to cached pages causes no request. So each write-back also starts a watch of the opener's descendants that were forked after the open and have not called `execve`.
The search runs in the background: `/proc/PID/stat` waits for an `execve`, and that waits for the write-back of the mapping that it ends.

**Limits.** The search can miss a fork that is killed within 100 ms of the write-back, and has stored nothing since: `TestKnownBugForkThatIsKilledRightAfterAWriteBackPublishesItsStores`.
A reaped process no longer shows whether it has called `execve`, so a shorter delay only exchanges this case for the failed attempt below. It does not reach an orphan whose parent was not watched, or the children of a process's threads beyond the first 32. A watched fork
that calls `execve` later, and is then killed, still counts as a mapper.

**Failed attempt.** To watch a fork at once, and stop if it calls `execve` within 100 ms. The closes before an `execve` cause a write-back, so a program that was
killed at its start made its parent's stores a conflict copy (`TestSharing/killed-mapping-child`). A fork is now watched only after that delay.

**Cost.** One descriptor and one goroutine per mapping process, and a search of the opener's descendants in `/proc` at each write-back. The time was not measured.

**Tests.** `TestKilledMapperWithoutDescriptorLeavesPreviousRevision`, `TestKilledForkThatStoredToCachedPagesLeavesPreviousRevision`, `TestKilledProgramThatAMapperHasStartedLeavesNoCopy`.
