# An interrupted flock released the exclusive lock of its description

- **Case:** closing/01, a regression of `b22ba1e`. **Found by** the independent test of the last fixes.
- **Symptom:** a signal interrupted `flock(LOCK_EX)` while replies were lost. The description already had that lock, from an earlier call or through another process. Another host then got it too, and both could save.
- **Cause:** an interrupted upgrade gives up its shared lock, but the mount dropped the lock in every mode, and the undo of the failed request released it at the gateway.
- **Fix:** the mount drops the lock only if the description had it when the request began, and still has a lower mode than the requested one.
- **Failed attempt:** a comparison of the modes alone still released a shared lock that another waiter of the description had just got. **Cost:** none.
- **Tests:** `TestInterruptedFlockKeepsTheExclusiveLockOfItsDescription`, `TestInterruptedExclusiveWaiterKeepsASharedLockOfItsDescription`.

## Open: flock/01

A further independent test found a third order. A description has a shared lock, one process waits to upgrade it, and another takes the shared lock again.
An interrupt of the upgrade then drops that later lock. The holder is not fenced at its expiry, and after a lost reply another host gets an exclusive lock.
`isConversion` does not record which grant existed, and a fix that compares grants was not tried. `b22ba1e` stays, because the bug that it fixed needs only one process and a signal.
Test: `TestKnownBugInterruptedUpgradeReleasesALaterSharedLock`.
