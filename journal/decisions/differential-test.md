# Comparing the mount with a local file system

## Problem

Scenario tests cover the sequences that their author thought of, and the model test of `filestate` sees neither the kernel nor the
client's I/O. With both passing, the seventh Connectathon lock test failed with a short read.

## The oracle

| Option | Outcome |
|---|---|
| Compare with ext4, and accept any older revision | Not built. It would accept a lock that refreshes too little. |
| Only programs that must equal ext4 | Used for the even seeds. Alone, it cannot see a save that comes too early. |
| **A model of the documented rules that predicts one result** | Chosen. It also predicts ext4, which checks its errno values and locks. About 2% of all calls have a predicted difference. |

The generator adds a call only if the program, with all its descriptors closed afterwards, still has one permitted outcome. Each
`rejectIf` in the model is a case that the rules leave open. Several were added after a failure, so the model was fitted to the mount
in what it omits: a downgrade that fails, `truncate` by path over the process's own unsaved writes, and a rotated log.

So a second oracle shares nothing with the model or the mount. It runs the programs that the model rejects, and checks four invariants that hold under every
reading of the rules (`invariants_test.go`). The main one is that a written cell survives unless a later call could have replaced it. Two were relaxed after
a failure: another thread's use can take a handle out of its conflict copy, and under locks a truncation can take effect with its handle's next write.

The agent is Python, because Go cannot fork without `exec`. A cell of 1 to 50,000 bytes stands for one character, so that a result is
readable and still crosses pages and the inline limit. Calls run one at a time, so only work that continues after a call can race.

## What it found

With all runners stopping at their first failure, 12 of the first 50 seeds failed. On 0700cb2, four of the first six do.
`test/differential/testdata/regressions.yaml` has the shrunk programs.

| Effect | Cause |
|---|---|
| Saved bytes removed, with no conflict copy | A handle that followed its process's save applied its own older truncation to another process's revision. |
| Two new files mixed (`bbaaaa`) | An `fstat` advanced a truncating handle over the other writer's save. Found by reading, while fixing the next row. The first fix failed: the one-byte read that announces a size counted as the program's. |
| Appends never seen by a writable handle | No GETATTR precedes a direct read. |
| Appended bytes read at two offsets; appends reordered; a truncation lost to an earlier append | Unsaved `O_APPEND` bytes have no final offset. Any other use of the file on the host now saves them first, also under a lock. |
| Short read, zeros, or a wrong `lseek` after an advance | An invalidation made the kernel discard the reply with the size. This was the Connectathon failure. |
| Unfinished writes published | A `stat` by path under a lock counted as a use of the handle. An OFD unlock saved the process's other handles. |
| Calls overtook a last close | RELEASE is asynchronous, and only lookups of the closed file waited for it. |
| Conflict copies of a program with itself | Merged saves, and saves at the unlock of another file, advanced no handle of the process. |

A second round, with the second oracle and with removed and reopened files admitted:

| Effect | Cause |
|---|---|
| A save lost, with no conflict copy | A truncation from before a lock was applied to the revision that the lock advanced to, and published alone. It took three fixes: at a save, a resize and a sibling's save. |
| Unfinished writes published | The unlock after a last close saved handles that the program had begun to write since. |
| A wrong `lseek` of a reopened file (seed 12959) | The release of the first descriptor made the kernel discard the reply. |
| A size that no call had set | A page write-back undid the truncation of another handle. |
| A conflict copy of an unlinked temporary file | It had the former name of a rotated log. |
| A reader missed its process's appends at a POSIX lock | They were unsaved in the locking handle itself. |

Three more failures were cases that the rules leave open, and the model now omits or permits them. Such a change also changes the programs of some seeds.

Each batch of new seeds still finds rarer cases. On 1f9cb47, seeds 50,000 to 50,899 passed against the model: 87,473 calls, 1,922 with a predicted difference.
Against the invariants, 2,500 seeds from 21,000 had passed shortly before (267,781 calls), and of those 900 one failed. In seed 50070 a handle sees the unsaved bytes
of a never-saved file, their writer loses a race to a third handle, and the first then stores to a mapping. Its content kept only the stored pages.
The handle now takes the bytes that it has seen as its base, under its old revision number, so its save becomes a whole conflict copy.

## Optional conflict copies

Each new rule for [hidden writes](../bugs/hidden-writes.md) had made the model omit the truncations and removals that the rule might affect. It rejected 86 of the 1,000 programs of b4d552a.
In most of them only one fact is open: whether the replaced revision survives as a conflict copy. The model now generates those calls, predicts every other result,
and permits at most one more copy for each, with exactly that content. It rejects 9 of those programs, in which a newer rule can also divert an open handle's writes to a copy.
Seeds 0 to 999 have 79,291 operations, against 79,028 before and 79,346 at b4d552a. The mount passed them.

## Other stores

SeaweedFS lists versions by the start of their upload but makes the last to end current, so a save during a slow PUT got no conflict
copy. `ScanHistory` now visits the current version first. MinIO needed no change.

## Seeds beyond those of CI

K24: these seeds failed after the fixes of other bugs. Each change of the model also changes the programs of some seeds.

| Seeds | Wrong | Cause and change |
|---|---|---|
| 1187 | The mount | [fstat-after-lock-close](../bugs/fstat-after-lock-close.md) |
| 1038, 1133 | The model | It lacked the copy of a [hidden write](../bugs/hidden-writes.md) that is saved before the removal. It now predicts that copy, and omits the programs in which a later read can have shown the write. |
| 1153, 1154 | The model | It lacked the copy of a handle with `O_TRUNC` that overwrites part of an [unread save](../bugs/unread-content.md) after a lock. It now predicts that copy. |
| 993 | The model | A close that ends a POSIX lock saved two handles of one file, and the model chose their order. No rule does, so it now omits that call, like any other with two saves. |
| 2087 | The model | It lacked the same rule for the copy of a killed writer. |
| 2090 | The mount | A second rename over a name made the hidden writes of its first, replaced file a needless copy. The mount now compares the inode. |
| 2485 | The mount | A creator with `O_TRUNC` that had saved its empty file was mixed with a save that it had not read. It now still expects the empty file. |
| 2489 | The model | It counted a mapped store of equal bytes as a write, which no mount can detect. It now omits such a store. |
| 3793 | The mount | A kill right after a close undid the truncation of a removed file, if it preceded the last close's save. That close now counts as a provisional save. |
| 4347 | The mount | A reader whose close had yet to release its `flock` counted as open, so its process's rename made a needless copy of a later write. |
| 856 | The model | It missed an unread save that the handle first truncated and then overwrote. It now omits that program. |
| 1301, 1993 | The model | It predicted a needless copy of the remover's own truncation. It now omits a removal that follows a hidden write and a rewrite. |
| 6049 | The mount | [relative-of-deferred-merge](../bugs/relative-of-deferred-merge.md) |
| 5899 | The mount | It expected the copy of a handle with `O_TRUNC` after an open with `O_CREAT`, `O_EXCL` and `O_TRUNC`. The kernel removes `O_TRUNC` from such an open, so the mount sees a plain creator, which may edit a save after a lock. That correction was undone, and [the mount was fixed](../bugs/exclusive-truncating-open.md). |
| 5105 | The model | A sibling published a handle's truncation to 0, and the model still had that handle expect an empty file. It did not if the handle published the truncation itself. In both cases a lock advances the handle, and its write replaces visible bytes with no copy. |

The correction for 5105 omits no program, and changes none of seeds 0 to 299. `regressions.yaml` has the shrunk programs of the last two rows.

With the corrected model, seed 5105 gave another program, which showed a [bug of the mount](../bugs/synchronous-read-and-lock-holder.md).

## Lasting mappings and failed handles

- **Mappings.** A program can keep a mapping after its descriptor, pass it to a fork, and end it last. The model omits an access that need not be a request. 500 such programs passed after one correction of the model:
  a process that has closed an inherited descriptor, and has only its mapping, need not read its unsaved changes.
- **Failed handles.** Each program stops at the state with the most unsaved writes, and all then share one expiry of their host's lease. Each write and `fsync` must fail, and each file must keep its last saved revision. 40 seeds found nothing.
- **`truncate` by path** over the process's own unsaved writes was omitted after a failure, which hid [a bug](../bugs/save-undid-own-truncation.md). The model now predicts the result of the local file system.
