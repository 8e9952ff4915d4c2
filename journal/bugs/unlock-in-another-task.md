# An unlock in one goroutine published the unfinished rewrite of another

- **Case:** clients/07. **Found by** the independent test of the clients.
- **Symptom:** reads and object versions had the bytes of two rewrites.
- **Cause:** an unlock saves the handles that the locking thread has used, and Go runs unrelated goroutines in that thread.
- **Fix, in part:** it first waits for a sequential rewrite of another file that began before the lock, in a thread without a lock, and that the locking thread has not made alone.
  The wait ends at that file's own save, after 1 s without a write, or after a quarter of `--timeout`. Once no older bytes follow the writes, it ends within 2 s.
- **Failed attempt:** not saving such a rewrite at all. If the lock did guard the file, it passed on before its holder's write was saved.
  The long wait for every rewrite delayed an unlock by 15 s beside a logging thread (retest-mount/05). A wait of 250 ms for every rewrite then published a mix from one that took 400 ms.
  A log has no older bytes after its end, so only that case now has a short limit.
- **Open:** a rewrite that begins under the lock, has only run in the locking thread, or outlasts the wait. The mount then receives the same requests, from the same thread, as from a program whose lock guards that file, and whose unlock must save it.
  `runtime.LockOSThread` from the lock to the unlock keeps other goroutines out of the thread.
- **Why no fix is left:** the contract requires the unlock to save each handle that its thread has used, and a request names a thread, never a task ([an experiment](../decisions/requests-that-are-equal.md)).
  `/proc` shows a goroutine's stack pointer, but that changes when its stack grows. A guarded write would then pass for another task's, and the lock would pass on before its save.
- **Not done:** omitting every handle with a write from outside a lock. A file that the main thread has initialized and not saved would never be saved by the workers' unlocks.
- **Cost:** that wait, for one unlock.
- **Tests:** `TestUnlockWaitsForRewriteThatAnotherThreadContinues`, `TestUnlockSavesRewriteThatAnotherThreadBegan`, `TestKnownBugUnlockPublishesRewriteOfAnotherTaskInItsThread`.

The contract has since changed, and the wait is gone: see [narrower saves](../decisions/narrow-implicit-saves.md).
