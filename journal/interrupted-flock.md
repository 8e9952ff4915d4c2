# An interrupted flock released the exclusive lock of its description

- **Case:** closing/01, a regression of `b22ba1e`. **Found by** the independent test of the last fixes.
- **Symptom:** a signal interrupted `flock(LOCK_EX)` while replies were lost. The description already had that lock, from an earlier call or through another process. Another host then got it too, and both could save.
- **Cause:** an interrupted upgrade gives up its shared lock, but the mount dropped the lock in every mode, and the undo of the failed request released it at the gateway.
- **Fix:** the mount drops the lock only if the request asked for a higher mode than the description has.
- **Failed attempts:** none. **Cost:** none.
- **Test:** `TestInterruptedFlockKeepsTheExclusiveLockOfItsDescription`.
