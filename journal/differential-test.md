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
in what it omits: a downgrade that fails, `truncate` by path over the process's own unsaved writes, and a rotated log. Two are limits
of the product, listed in `docs/compatibility.md`: saves to a removed file, and `fstat` of one of several reopened descriptors.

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

Each batch of new seeds found rarer cases, and the last one was not clean. Of seeds 10,000 to 12,999, three failed on e3e00e1. Two were
gaps in the model. The third, 12959, is an open race: `lseek` on a descriptor that was reopened through `/proc`, just after the close
of the original, can return the original's size.

## Other stores

SeaweedFS lists versions by the start of their upload but makes the last to end current, so a save during a slow PUT got no conflict
copy. `ScanHistory` now visits the current version first. MinIO needed no change.
