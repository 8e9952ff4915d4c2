# A Java program stayed fenced after it had closed its channel

- **Case:** clients/21. **Found by** the independent test of the clients.
- **Symptom:** after a lost lock, every write of the program failed until its restart.
- **Cause:** each unlock of a fenced handle failed. The JDK unlocks before `close`, and omits that after an error.
- **Fix:** the unlock succeeds if an earlier call of that thread on that descriptor has already reported the fencing.
- **Open:** if the JDK's own unlock is the first call after the expiry, it must fail, because an unlock confirms a save. The descriptor then stays open, and the process fenced, until a garbage collection. An explicit `release` avoids that.
- **Rejected:** reporting the loss at `close` instead, which tells a program that checks only its unlock that discarded writes were saved. Ending the fence at the failed unlock
  lets a program that ignores that error, as most do, replace the next holder's files.
- **Failed attempt:** to let the first unlock succeed if the handle has no unsaved changes. A Java program that had only locked then closed its channel and wrote again, but no call told it that another host had held its lock.
  One with an unsaved write stayed fenced. After the failed unlock, the JDK sent no further request for that descriptor until its exit, so nothing could end the fence.
- **Cost:** none.
- **Tests:** `TestUnlockSucceedsOnceItsCallerKnowsOfTheLostLock`, `TestKnownBugProgramThatOmitsCloseAfterItsFirstErrorStaysFenced`.
