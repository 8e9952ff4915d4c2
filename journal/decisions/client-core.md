# The client core: `handle` and `session`

## Problem

The old mount's handle had 103 fields and 236 methods, took its file's mutex in 164 places, and named the caller's thread in 39 files. No second front end
could use it, a rename scanned every open file (2.4 ms of CPU, 27 ms beside 5,000 open files), and each tester found bugs in its newest heuristics.

## Design

`handle` is pure. A draft is an immutable base plus a `model.Ranges` of writes, each a pointer to a segment and a shift, so a split write needs no new source, and
an upload changes no draft. Five states (`Clean`, `Dirty`, `Saving`, `Lost`, `Failed`) replace 8 × 5 × 4 and flags. One function, `CanAdvanceTo`, has every rule
for advancing, by cause. A model test applies random events to four handles and a gateway that works on bytes. It found a save that began with nothing to save.

`session` has one mutex, taken in each exported method and released around I/O. Three constructs order what happens meanwhile:

| Construct | Orders | After a timeout |
|---|---|---|
| The turn of a handle | Changes, saves and advances. A split `O_APPEND` call keeps it between its parts. | The handle stays `Saving`. The next call sends the same request id. |
| The turn of a lock owner on a file | Requests that change its locks. A queued request gives it up, and repeats itself if another had it meanwhile. | A job keeps the turn until the gateway again has exactly the recorded ranges. |
| Jobs, indexed by inode and name | Work after a last close. Calls wait only for those that had started. | Repeated for as long as the lease lasts. |

Callers are ids. `FrontEnd` answers six questions about them, and `ClaimRegistry` extends fencing to other mounts. Shared opens are about ten branches in the same code.

**One rule for unread bytes.** The old mount had five mechanisms against a write that replaces bytes which an advance had brought in unseen: streams, empty drafts, unread
drafts, unread appends and stale reads, in about 580 lines. Here an advance marks byte ranges as unread, reads unmark them, and a change of marked bytes that differ from the
expected ones loses its race (`handle/unread.go`). It is the least simple part: the differential model predicts the old outcomes exactly, and each of its cases cost a condition.

## Options rejected

| Option | Why not |
|---|---|
| A mutex for each file, as before | An unlock saves other files, and a grant advances them. That needed a lock order and 104 "requires mutex" notes. The one mutex is held for a write's copy of at most 1 MiB, and otherwise for map updates. Its contention was not measured. |
| `ApplyEvent(Event) Action` as the only method of `Handle` | Most events have different arguments and no action. Typed methods are shorter, and the model test checks the same table of transitions. |
| A turn for each inode | Simpler, but the saves of record-lock holders on one host would run one at a time. |
| Advance a locker's read-only handles at their next use, also after the unlock | Built first, since it costs a lock nothing. A read after the unlock then crossed edits that were saved later, and two end-to-end tests saw that. |
| Advance all of them at the grant | Exact, but each lock costs a request for each open file. Chosen up to 32 handles. Beyond that, and for inherited ones, only a use under the lock advances them. |
| A `context` parameter for each call | A caller must not cancel a mutation: its deadline is what lets a lock pass on. Each call has the one timeout, and a lock wait has a channel. |
| An index of open files by name | Renames and hard links keep it stale. A bounded table of the latest lookups gives the inode instead. |
| Count a page fill of a writable handle as no read | Safe, but a program that maps a growing file would get `EIO` for its own stores. |

## Size

The estimates were 700 lines for `handle` and 2,800 for `session`. They have 1,520 and 6,660. The estimate assumed rules
A to G of the design study, under which an unlock saves one file and no attribute follows a conflict copy. The contract kept those, and added drafts and retained copies.

| Mechanism | Lines, approximately | Verdict |
|---|---|---|
| Opens, reads, writes, buffers, appends | 2,150 | Required |
| Saves, closes, and the refusals that a host can repair | 1,160 | Required. Lost directories and bases (100) keep confirmed bytes. |
| Locks, their saves and advances | 1,340 | Required. Nested requests (30) prevent a deadlock of `flock(1)` scripts. |
| Advances and previews | 660 | Required. Postponed advances after a timer's save (35) are P2. |
| Access at an import, permissions during a truncation | 170 | Required: each closes an exposure |
| Names, and what a process has read | 650 | Required by the tables of races |
| Fencing, lease expiry, maintenance | 480 | Required |
| Attributes that follow a conflict copy | 330 | Kept: otherwise `fchmod` opens the winner's content |
| Unread bytes | 330 | Kept for P2. Reads in a thread pool (30) are only documented behaviour, and could go. |
| Mapped pages | 230 | Kept. Record locks in shared pages (50) could go, at the price of conflict copies. |
| Removed files | 230 | Required by POSIX and the retained copies |
| Waits, turns, jobs, the `Session` | 300 | Required |

Not ported: hidden writes, rotation, the wait for another thread's rewrite, saves of an ancestor's writes by a rename, the list of a handle's resizes, and the first write's report.

## Where the lines of `client/` and `mount/` go

The target was 12,000 lines. There are 26,000 without tests, or 20,700 without comments and blank lines. Each file
counts for the rule that most of it serves.

| Rule of the contract | Lines |
|---|---|
| Snapshots, saves and appends (P1, P2, P4) | 6,010 |
| Names, listings, and directories that move or empty | 2,770 |
| Mounting, the request loop, callers and wiring | 2,530 |
| No rule: speed | 2,350 |
| Leases, fencing and timeouts (P5, P7) | 2,300 |
| Locks, and locks on other files | 1,840 |
| One kernel inode for each snapshot | 1,730 |
| Attributes and permissions | 1,580 |
| Races, unread bytes and killed writers (P6) | 1,530 |
| Takeover of a mount or an NFS host | 1,290 |
| History and sync state | 930 |
| `mmap` | 870 |
| Lost events and strict mode | 270 |

A search for code to delete found almost none. `deadcode` reports nothing in these packages, and no function is used only by
tests. The largest of 83 repetitions of five lines or more are mostly imports, method prologues, and the fixed
answers of `versionsfs`. One duplicate function went, and so did the guess at the end of an append and a takeover's
handshake, although the exact rule for appends is longer. Without the row for speed, twice the target would remain. So only a smaller
contract reaches it: with shared opens as the only mode, for example, the kernel's inodes and most of `mmap` would go.

## Cost beside open files

`BenchmarkFileLifeBesideOpenFiles` creates, locks, writes, closes, renames and unlinks a file, without FUSE. In three runs of 300 on four loaded cores, the host
used 860, 987 and 1,028 µs of CPU alone, and 1,013, 1,050 and 1,129 µs beside 5,000 open files. The new core's CPU time was not compared with the old mount's here.

## Wrong guesses

An independent tester and the differential test found these after the end-to-end tests had passed.

- An `ftruncate` or `fallocate` without an effect left its author recorded, so a later unlock saved nothing.
- An `fsync` failed with `EINVAL` if a sibling closed before it was staged. Only the slower build with the race detector showed that. It reported no race.
- A holder that had once emptied the file got `EIO` under a later lock, because it still "expected an empty file".
- A draft that took over another handle's segments sent them inline, and failed with `EFBIG`. A save now uploads whatever its draft refers to.
- Ancestry does not show that an orphan has inherited a lock. The opener's close does, without `/proc`.

## Bytes that a program may have read

Three tests showed an unlocked write that replaced another host's append without a copy. A page fill does not say which bytes the program got, and a handle that follows its
process's append may never have looked at the file. Counting those bytes as unread gives `EIO` to a program that maps a growing file. So they are *unproven*: the save succeeds,
and the gateway retains the revision that it replaces. A fill that no store follows counts as a read of a PUT.

## What more differential seeds found

CI runs seeds 0 to 299. Each row is one run of new seeds on the model of its time. A change of the model changes the programs of all seeds.

| Seeds | Failed | Bugs of the mount | Cases that the model now leaves open |
|---|---|---|---|
| 0 to 2,499 | 27 | After the kill of an idle fork, its parent's unlock saved nothing. The kill of a process that had only read cached pages made later writes of others a conflict copy. A file that a rename on its host had replaced lost the revision of a closed handle. `fsync` succeeded beside an unpublished edit. An unlock did not end an empty rewrite | 5 |
| 2,500 to 4,999 | 16 | A refused write stayed in the page cache. A lock holder's truncation became a conflict copy. An unlock skipped a rewrite that its holder had opened | 6 |
| 5,000 to 6,999 | 5 | Writes to a removed file lost to a truncation once that was exported. A truncation at a descendant's exit reached no ancestor. An unlock saved writes before the truncation that had removed them | 2 |
| 7,000 to 8,499 | 1 | A descendant's later truncation did not decide the size | 0 |
| 300 to 1,799, unrestricted | 2 | The conflict copy of a mapped store had pages of a newer revision | 1, in the invariants |
| 8,500 to 9,999 | 3 | Not settled: seeds 8614, 8885 and 9715 still fail | |

No run of new seeds was free of failures. In 8614, `fsync` returns `EIO` for another handle's edit that preceded a lock. In the other two a read has the local file system's result,
and the model expects the older revision. None of the three loses a write.

Seed 2919 of a later model was a gap in the model. A lock holder's save had undone another handle's extension, and the model let a third handle merge with
it, as if it had only written its own bytes. The gateway takes such a save for a replacement, so the third edit lost, with `EIO` and a copy. The model already left
that case open after a truncation, and now does after an extension.

Seeds 77 and 379 were rules of the old mount in the model, which now predicts the contract's: a truncation that loses fails, and a dirty handle advances only across saves that would merge.

`TestSaveAfterMoveToDirectoryThatVanishedBecomesConflictCopy` had failed once, and lost no save. If the host learned of the move before the save, the copy went to the mount's root,
because the host had never known the path of the vanished directory. It now goes to the directory that the handle opened.

## CPU

In `BenchmarkAction`, system calls take 26% of the host's CPU time, the scheduler 20%, allocation 9% and the growth of new goroutines' stacks 5%. A blocking lock started two
goroutines and a context, and a close under a lock a third. They now run on reused goroutines. A locked edit, alternating on a loaded machine, took 692, 528 and 766 µs before,
and 496, 532 and 671 µs after, with 130 and 124 allocations. The noise is as large as that gain. The rest is the wake-ups of its four requests.

## Open

- A save names a lock file as its guard only if the lock is still held at the save. The old mount also counts one that was held at the first write.
