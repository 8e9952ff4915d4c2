# An unlock in one goroutine published the unfinished rewrite of another

- **Case:** clients/07. **Found by** the independent test of the clients.
- **Symptom:** reads and object versions had the bytes of two rewrites.
- **Cause:** an unlock saves the handles that the locking thread has used, and Go runs unrelated goroutines in that thread.
- **Fix, in part:** it first waits for a sequential rewrite of another file that began before the lock, in a thread without a lock, and that the locking thread has not made alone.
  The wait ends at that file's own save, or after 250 ms.
- **Failed attempt:** not saving such a rewrite at all. If the lock did guard the file, it passed on before its holder's write was saved.
  Waiting for as long as the writes continued delayed an unlock by 15 s beside a logging thread (retest-mount/05).
- **Open:** a rewrite that begins under the lock, has only run in the locking thread, or outlasts the wait. The mount then receives the same requests, from the same thread, as from a program whose lock guards that file, and whose unlock must save it.
  `runtime.LockOSThread` from the lock to the unlock keeps other goroutines out of the thread.
- **Not done:** omitting every handle with a write from outside a lock. A file that the main thread has initialized and not saved would never be saved by the workers' unlocks.
- **Cost:** that wait, for one unlock.
- **Tests:** `TestUnlockWaitsForRewriteThatAnotherThreadContinues`, `TestUnlockSavesRewriteThatAnotherThreadBegan`, `TestKnownBugUnlockPublishesRewriteOfAnotherTaskInItsThread`.
