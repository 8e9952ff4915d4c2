# A lock on a stopped shard blocks all changes of its host (open)

Found by the developers (models), when they chose [deadlines for changes](../decisions/unknown-outcomes.md).

**Symptom.** A process holds a lock whose shard has no quorum, or that its host cannot reach. After about 9 s, the changes
of every process on that mount wait, and fail at the timeout. Other hosts continue.

**Cause.** The host cannot tell a stopped shard from one that has passed the lock on. The deadline of each change is the
earliest expiry of any lock of the host.

## Options

They were examined in the code. None was built.

| Option | Obstacle |
|---|---|
| Give the lock up, and continue under a new lease | A new lease is registered with every shard, so it needs the stopped one. And a lock must survive time in which no gateway could have renewed it. |
| Exempt every process that is no relative of the holder | An expiry fences all writable handles of the host, because a lock can guard another process's open file. Their saves could then land after the lock had passed on. |
| Exempt those processes only for changes of names, and for handles that they open after the lock's deadline | It appears sound, because they may do the same after an expiry. Each change then needs its own set of locks, also across the mounts of one host and for NFS hosts. This is the fix left to try. |

That a stopped shard blocks the paths through its directories has another reason: a lookup cannot know whether an
ancestor was renamed or restricted.

**Test.** `TestKnownBugLockOnAStoppedShardBlocksTheOtherProcessesOfItsHost`, which fails once this is fixed.
