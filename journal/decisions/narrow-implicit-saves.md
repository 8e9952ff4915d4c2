# Saves and advances that no program asked for

## Problem

Five events published half a file: another file's unlock (clients/07), the append timer after a truncation (clients/14), a close after an extension (hosts/14),
and another process's `link` or `rename` (ledger/05). In the other direction, a read-only handle never followed a lock on its index file (usage/04), a writable one followed
any lock across a PUT and tore its read, and a process that rewrote its temporary file by name still read the old input.

## Unlock of another file

| Option | Verdict |
|---|---|
| Save everything that the thread has used, but wait for a rewrite of another thread | The previous rule: 87 lines of polling, unlocks of up to 15 s, and still `BBA` |
| Never save another file | Failed at least 10 tests in the triage. Programs with an index and a data file read stale records |
| Only `O_RDWR` handles without `O_TRUNC` | The prototype. An edit that began before the lock was still published |
| **Only if that thread made all unsaved writes under that lock, and never in a rewrite** | Chosen |

Taken literally, that rule never saves a descriptor that a thread pool shares under byte-range locks of an index, because another thread always has a record in it.
So exclusive locks on parts of one file count as one lock. An unlock on the data file itself publishes just as much.

Cost: a queue that is emptied by `O_TRUNC` and unlocked before its close, and a table that its creator never syncs, are saved late. An edit that an unrelated task
begins under the lock, in the locking thread, is still published: a request names no task.

ledger/07 was expected to fall with this rule, but its log is written under SQLite's lock, so the unlock still saves it. Instead, a partial unlock that times out on
another file's save now succeeds. It continues in the background, and the lock passes on only after that save.

## Read-only handles

| Option | Verdict |
|---|---|
| Advance at any lock | A lock on a progress file tears a copy |
| Advance at the next read after the lock | A resident page sends no request, and a read after the unlock could see a later transaction than the index |
| **At the grant, across revisions that the gateway has recorded under the same lock file** | Chosen. One request for each read-only handle of the process, 16 at a time |

An edit counts as guarded if the lock was held at its first write or at its save, because one unguarded revision strands every reader. A rewrite counts only at its save.
A copy in place first reset those records, so a change of tags would have stranded readers too. It now keeps them.
An independent test then stranded readers in two more ways. An unlocked append reset the records, although every handle follows appends: it now keeps them, and a new record
starts at the revision's append base. And ancestry missed a daemon whose parent had locked and exited: the marker of the fencing rules shows that descent.

## The others

- The append timer waits 10 s after any truncation of saved bytes. A logger that empties its file is late once. A rewrite by appends that takes longer is still published.
- An extension without a write is stored like a bare truncation. The next holder of an `O_EXCL` lock file no longer sees the size of a mapped file that is still in use.
- `link` of another process's never-saved file fails with `EBUSY`, since the gateway keeps no second name for it. My first version also turned the store's refusal of a name into `EBUSY`.
- A truncation by the same process marks the handles whose unsaved bytes it removes, and they follow its save. They keep those bytes aside, because two threads that
  rewrite one file make the same calls until the first writes again.

Tests: `test/locks/guarded_saves_test.go`, `test/locks/guarded_advances_test.go`, `test/contract/truncation_test.go`, `test/contract/implied_saves_test.go`, and `test/differential`.
