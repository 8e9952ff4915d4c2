# One lock call at a time for each owner and file

## Problem

The mount keeps a copy of each owner's locks, to know what an unlock must save and what a lost lease must fence. Threads of one owner sent
their requests concurrently, and recorded the replies in another order than the gateway had applied them. Four bugs had that cause:

| Case | Effect |
|---|---|
| flock/01 | An interrupted upgrade dropped a shared lock that another process had taken again on the same description |
| flock/02, and the first lead | The gateway ends a `flock` that it queues. The mount did not know, so the next grant did not advance the handle |
| flock/03 | A lock and an unlock were recorded in the wrong order, and the lock outlasted `close` |

## Options

| Option | Verdict |
|---|---|
| Correct the copy after each kind of failure | That was the previous round. Two of its fixes each caused one of these bugs |
| Each reply lists everything that the owner holds | Not needed once the order is fixed, and an owner can hold 16,384 ranges |
| One call at a time, including the wait in the queue | Another thread's unlock would wait behind a blocked request, which can deadlock |
| **One call at a time, except while it is queued** | Chosen |

A queued request is granted at a moment that the host does not see. So it takes the turn again, and if any overlapping change was recorded meanwhile,
it repeats itself without blocking. That costs one round trip, and only when two threads of one owner overlap.

A blocking `flock` of an owner that holds one is now three steps: try, unlock, wait. The gateway's own release of the old lock is then never
needed, so a lost reply cannot hide it. An upgrade that must wait costs two more requests and 10 ms.

## A timeout fails the locked handles

SQLite takes a failed `stat` of its journal for its absence (lock-changes/04). The rule is in one place: the FUSE loop sees the timeout of any
request, and fails the locked handles of its process before it replies.

The first form failed 6 of 239 tests with locks, and I had expected only changed error codes:

- SQLite releases its locks in several calls and stops at the first error, so a failed handle kept its lock for ever. An unlock through a
  handle that had no unsaved changes at the timeout now succeeds.
- An unlock that timed out failed its own handle, and so discarded the save that it was still trying to make. An unlock of everything now fails nothing: the
  program no longer believes that it has the lock.

One expectation changed: after a *partial* unlock has timed out, its unsaved bytes are no longer published later. The program got an error for them.
