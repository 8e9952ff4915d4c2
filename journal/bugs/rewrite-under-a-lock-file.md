# The next lock holder read a queue that the previous one had emptied

- **Found by** an independent tester (a model).
- **Symptom:** a holder of `queue.lock` opened `queue` with `O_TRUNC`, kept the descriptor and unlocked. The next holder processed the same entries.
- **Cause:** the unlock of another file never saved a rewrite.
- **Fix:** it saves one that the locking thread began under that exclusive lock. A shell counts as the holder of a lock that `flock(1)` took through its descriptor.
- **Rejected:** shared locks, and the locks of ancestors. An export that opens its output inside a read transaction of SQLite would publish its first rows, and so would the child of a program that locks its log.
- **Cost:** a program that begins a rewrite under an unrelated exclusive lock, and finishes it afterwards, now publishes the first part at the unlock. Its requests equal those of the queue's holder.
- **Tests:** the three scenarios of `TestGuards` with a rewrite, `TestUnlockOfAnotherFileSavesEachTruncationUnderTheLock`, and the differential model.
