# A read succeeded under a lock that another host held

locks/17, found by the independent test of locks. The host was cut off from the one gateway that led the home of its lease.

**Cause.** An answer of any shard extended the host's trust in its lease, but did not delay the expiry at the home.

**Fix.** Once the last renewal at the home has run out, each use of a locked handle first asks the file's shard, which is fenced before any lock is freed.

**Cost.** One round trip per such use, only while the home does not answer.

**Test.** `TestReadFailsUnderLockThatTheHomeOfItsLeaseHasFreed`. Homes are random, so it uses 12 holders.
