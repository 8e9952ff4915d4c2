# The O_APPEND timer published half of a rewrite

- **Case:** clients/14. **Found by** the independent test of the clients.
- **Symptom:** a program opened a file with `a+`, locked it, truncated it, and was killed while it wrote. The half replaced the file, with no conflict copy.
- **Cause:** two rules meet: appends are published within 250 ms, and a killed writer's rewrite is not published. The timer saved the truncation too.
- **Fix:** after a change other than an append under a lock on the file, the timer waits for the unlock, or for 10 s without a change. Without that bound,
  a daemon that writes its PID file in the same way, and never unlocks it, would show the previous PID for ever.
  Under a lock on another file the timer also waits, if the handle has been read. Appends do not extend those 10 s, because a daemon can hold such a lock for ever and empty its log.
- **Open:** without a lock, or under another file's lock without a read, the calls are those of a program that empties its own log and goes on appending, which must be published within 250 ms.
- **Why no fix is left:** the timer fires before the kill, so both programs get the same treatment. To wait for the program's own save breaks the 250 ms, and makes the whole log of one that shares it with other appenders a conflict copy.
  To restore the previous revision after the kill breaks P4, because readers have seen the newer one.
- **Cost:** such appends appear up to 10 s after the last one, if the program neither saves nor unlocks.
- **Tests:** `TestAppendTimerDoesNotPublishRewriteUnderLock`, `TestAppendTimerDoesNotPublishRewriteUnderAnotherFilesLock`, `TestContinuedAppendsAfterTruncationArePublishedUnderAnotherFilesLock`, `TestAppendAfterTruncationIsPublishedWithoutUnlock`, `TestKnownBugAppendTimerPublishesRewriteWithoutLock`.

The timer now waits after every truncation: see [narrower saves](../decisions/narrow-implicit-saves.md).
