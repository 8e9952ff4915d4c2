# Changes with an unknown outcome, and the locks of a dead host

## The problem

Two faults pull in opposite directions. Both were reproduced with three gateways (`test/locks/handover_test.go`).

- With one link cut, a rename between two shards waited in an outbox. Its program got `EIO` and unlocked. When the link came back, the
  rename replaced the save of the next lock holder.
- Locks were freed only after every shard had confirmed a fence. With the same cut, or with an unrelated shard down, the lock of a killed
  host was still held after 60 s.

So the shard of a lock must pass it on without contact with any other shard, and still no other shard may apply a late change.

## Options

Only the last was built.

| Option | Cost when every outcome is known | Why not |
|---|---|---|
| An unlock first repeats or cancels each failed request | none | A dead host cannot do it, and a cut link blocks the unlock |
| A holder registers each shard that it writes to with the shard of its lock | a commit before the first write to each shard | A busy host registers every shard, so none is unrelated |
| A grant carries the unconfirmed fences, and the next holder delivers them before it uses a shard | none | Needs no clock, but a reader without the lock, and the bucket, can still see the late change |
| Every mutation has a deadline, on the boot clock of the leader that applies it (chosen) | a clock reading in each request and reply, and a counter write in each lock command | Depends on clock rates within 10%, as every lease here does |

## The design

1. Lookup and file replies carry the leader's term and boot clock. A reading is older than its reply, so a deadline computed from it is
   never late. A host without a usable reading loses one attempt, which returns one. A reading loses a tenth of its age, so it lasts about
   a minute.
2. The deadline is the earliest of the call's timeout, the end of the host's trust in its lease, and that of its trust in any lock.
   A request that misses it changes nothing, and the host repeats it under the same id while the call lasts.
3. A rename carries a deadline for its target shard too, where it takes effect.
4. A command can commit long after it got its clock reading. So a query waits for the commands that are older than 500 ms, and the host and
   the expiry of locks wait that much beyond a deadline.
5. A host renews a lock on the shard that has it, once the lock is older than a quarter of the lease. After a lease of silence that shard
   fences the host and frees its locks there. It tells no other shard: the host may not know that it had the lock, and may trust others.
6. The home of a lease still frees locks as soon as all shards have confirmed a fence. That needs no clock, so it also serves
   `locks break` and an unmount.
7. The mount itself repeats the save of a `close` that timed out. So an unlock first finishes each such save since its grant.

The price: a host that holds a lock on a shard without a quorum can change nothing anywhere until it unlocks or the shard returns. It cannot
tell that case from a partition in which the shard has passed the lock on.

A lease is still registered with every shard when it is acquired. The deadlines do not depend on that.

## Wrong guesses

- The first version freed the lock in time, and the test still failed: the lease of the *next* holder had its home on the dead shard.
  While its home is silent, a host now has any other shard confirm its lease.
- Renewals followed a file from where it was first locked. A property test showed that this misses a lock taken at the target of an
  unfinished rename, so they start from the latest request.

## Finding a renamed file

A shard forgets where a file went after 100 to 200 s, and then granted a second lock on the inode as if it were unlinked. Permanent records
would cost one per replaced document, and messages to delete them. Instead a host asks each shard about all its open files in one call per
20 s, the call that also renews locks. A host that missed that for 90 s refuses to lock a file that it cannot find.

## Many byte-range locks

All locks of a file were one record. One key per lock would need an interval index for shared locks, and would turn the common single
lock from a point read into a scan. Instead, beyond 128 locks the record lists pages, and a request reads those that its range touches.
Bytes of state that one request reads and writes (`TestLockRequestTouchesBoundedStateUpToTheLimit`):

| Locks on the file | One record | Pages |
|---|---|---|
| 100 | 4,668 | 4,722 |
| 6,000 | 263,748 | 4,638 |
| 16,383 | 719,652 | 7,922 |
