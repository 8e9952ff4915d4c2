# Locks on more than 64 files gave a reader old records

| Case | Cause | Fix |
|---|---|---|
| The writer has them | A save names at most 64 lock files | It also says that there were more. A handle that cannot tell whether its lock guards the edit fails with `EIO` under that lock |
| The reader has them | It inspected 64 of its locks in the order of a map, and could miss the new one. Found by the test of the first case | It inspects all, without sorting them |

| Option for the writer | Why not |
|---|---|
| A larger limit | Moves the bug, and each `stat` reply carries the list |
| Advance under any lock, or a Bloom filter | An unrelated lock would tear a read (P2) |
| Refuse the save | File servers hold hundreds of locks |

The error also showed that a large cached file kept its pages when its refresh under a lock failed, as after a timeout. They are now dropped, so the next read reports the error.

**Which 64.** They were those that a map yielded first, so a server that holds 300 locks and takes one more for an edit
gave readers `EIO` under that very lock. The newest locks of the writing thread now come first
(`TestNewestLockOfAWriterWithManyOthersAdvancesAReader`). A reader under any other lock still gets the error.
