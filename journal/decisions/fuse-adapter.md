# The FUSE adapter of the new client core

**Problem.** The old mount kept the contract's rules, the kernel's constraints and the inspection of callers in the same
four packages, so no other front end could reuse the rules. It also read `/proc` at most lookups, read its callers' memory
and changed their resource limits.

**State.** The new mount is the only one. **It misses the target of 12,000 lines.** Its CPU is in
[the request loop](request-loop.md) and [cached entries](cached-directory-entries.md).

## Design

| Package | Owns | Lines without tests |
|---|---|---|
| `client/remote` | The lease, deadlines, routing, caches and chunks | 3,900 |
| `client/session`, `handle`, `reads` | The contract's rules | 8,900 |
| `mount/caller` | Every read of `/proc`, and the lock registry in `/run` (500) | 1,600 |
| `mount/fuseserver` | What the kernel forces | 5,800 |
| `mount/fusedev` | The device and its request loop | 1,500 |

That is 21,700 lines. The four old packages had 19,500 without `fusedev`.

- **A kernel inode (node) for each handle.** An open that meets a node in use fails with `ESTALE`, and the kernel's one
  retry looks up a new node. With `--shared-opens`, it leads to the node of the shared handle instead.
- **A bounded table of threads** connects a lookup with the open that follows it, and a retry with its cause.
- **`/proc`.** A file's lookup reads `/proc/TID/syscall` at most once. A directory's reads nothing, except when an
  uncached name turns out to be a directory. The time of a directory is fetched at the first `GETATTR` after `OPENDIR`.
  `/proc/PID/maps` is read in two cases: an open without a lookup of a node that shows an outdated handle, and a read
  that fills the page cache of an `O_SYNC` handle while another thread has taken a lock under which it has used it before.
- **Killed writers** are watched with a pidfd each, which later requests poll. No goroutine waits.
- **Fencing** follows ancestry. An orphan counts if it started after the open, shares the opener's control group, and
  has a foreign session or is in the job of an opener that may have forked. So a younger process of the holder's job
  can get `EIO` although it is no descendant. The old mount's mark in a resource limit told them apart.
- **A create at the new name of a moved directory** gets `EEXIST` from its lookup, because the kernel does not retry its
  `ESTALE`. The call's path shows that the name is its last. The old mount matched kernel stacks for that.

## Options rejected

| Option | Result |
|---|---|
| Predict a path from the caller's memory; match kernel stacks; skip the lookup before `O_EXCL` | Deleted |
| The mark in a resource limit; a registry of readers; `/proc/PID/maps` at each open | Deleted |
| No probing of descriptors (`descriptors.go`) | Tried: the scope of locks and bind-mounted files failed. Restored |
| Variant bits in `st_ino` | Tried: broke `--inode32`. A counter replaced them |
| Compare a stale mapping only with the last process that synchronized | Tried: LMDB lost 1 of 300 commits. Now a set |
| Fence the opener's whole job | Tried: fenced the siblings of a process that never forked |
| Index only the read-only nodes that have pages | Tried: `SIGBUS` on appended bytes, since a fault beyond the size sends no request |
| Drop `default_permissions` | [Rejected](cached-directory-entries.md): some calls would go unchecked |

## Where the adapter's lines are

The core (server, nodes, lookup, open, read, write, names, attributes, locks, listings) has about 3,000. Each of the others
serves a rule of the contract or documented behaviour, so deleting one is a change of the contract.

| Files | Lines | Needed for |
|---|---|---|
| `kernel_size`, `pages`, `guarded_files` | 510 | Advances, although no notification lowers the kernel's size |
| `page_copies`, `refilled_pages`, `store_scan`, `separate_mappings` | 490 | Mapped stores: only changed bytes are saved, and stale mappings fail |
| `permissions`, `squash` | 290 | Checks that the kernel omits, and squashed hosts |
| `pruned_directories`, `moved_directories`, `replaced_ancestors` | 320 | A working directory that another host moves or replaces |
| `pinned_nodes`, `descriptors`, `aliases`, `inode_numbers` | 410 | Bind mounts, `/proc/self/fd`, and the host's `st_ino` |
| `killed_writers` | 150 | A killed writer publishes nothing |
| `queued_calls`, `listing_memory` | 90 | One timeout for calls that the kernel queues; bounded listings |

## CPU before any tuning

The mounts' CPU in µs for each operation of `bench`'s claims workload: 4 hosts, 1 gateway, 1 store, about 300 operations
a second for 30 s. The three clusters of a seed ran at once on four cores of a heavily loaded machine.

| Mount | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|
| New | 451 | 433 | 484 |
| Old | 558 | 539 | 598 |
| 02de6a0 | 353 | 334 | 376 |

That is 19% below the old mount and 28% above 02de6a0, whose kernel cached directory entries. In 20 s the new mount had
15,501 `LOOKUP` and 3,258 `GETATTR` requests against its 8,015 and 2,357, 87,000 calls of `clock_gettime` against
42,000, and 1,039 of `openat` against 102.

## CPU after tuning

The mounts' CPU in µs for each file operation of `bench claims --hosts 4 --gateways 1 --stores 1 --sparse --duration 30s
--product-binary FILE`, on four cores of a loaded machine. Each column has one seed.

| Mount | Alternating, `--load 0.02` | Both at once, `--load 0.01` |
|---|---|---|
| 780fff10 | 203, 243, 247, 242 | 303, 308, 278 |
| 02de6a0 | 230, 216, 237, 240 | 290, 294, 270 |

The alternating runs differ by less than their noise. Side by side, the mount needs 3 to 5% more than 02de6a0, so the
target of no more is narrowly missed. In a profile, the read of the caller's system call at a file's lookup has 4%,
and it spares each open a round trip. The checker found 4 to 27 violations in each run of 02de6a0, which retains no
copies, and none in the others.

## Outside suites

pjdfstest passes 6,870 of 8,798, the same number as on the old mount. fsx passes 20,000 operations with seeds 1 to 3.
Both gave the same results again after the last changes of cluster version 4.
A mount built with the race detector reported nothing in the tests of 14 files about entries, pages and locks.

## Open

`TestSaveAfterMoveToDirectoryThatVanishedBecomesConflictCopy` failed once under load: `close` succeeded, and one of four
conflict copies was not in the bucket after 60 s. The cause is unknown, and it may be a lost save.
It then passed 25 of 25 runs on each mount, and a delay of 3 or 12 s before the write did not reproduce it.

Without a test: after a lock on another file, the first use of a *writable* handle's mapping beyond the old end gets
`SIGBUS`, as on the old mount. So can a read-only one that is idle in a process with more than 32 read-only handles.
