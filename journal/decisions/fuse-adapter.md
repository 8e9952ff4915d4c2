# The FUSE adapter of the new client core

**Problem.** The old mount keeps the contract's rules, the kernel's constraints and the inspection of callers in the same
four packages (`mount/client`, `filestate`, `process`, `fusefs`), so no other front end can reuse the rules. It also
reads `/proc` at most lookups, reads its callers' memory and changes their resource limits.

**State.** `duplexfs mount --new-core` (hidden) runs the new mount, which imports none of those four packages.
`DUPLEXFS_MOUNT_NEW_CORE=true` selects it for `go test`, `dev`, `verify` and `bench`. `test/run-new-core` runs the part
of the suite that CI has, and `--all` the rest. **It misses both targets:** 12,000 lines, and the CPU of 02de6a0.

## Design

| Package | Owns | Lines without tests |
|---|---|---|
| `client/remote` | The lease, deadlines, routing, caches and chunks, moved from `mount/client` | 3,700 |
| `client/session`, `handle`, `reads` | The contract's rules | 8,200 |
| `mount/caller` | Every read of `/proc`, and the lock registry in `/run` (500) | 1,500 |
| `mount/fuseserver` | What the kernel forces | 5,300 |
| `mount/fusedev` | The device and its request loop, shared with the old mount | 1,400 |

That is 20,100 lines. The four old packages have 19,500 without `fusedev`.

- **A kernel inode (node) for each handle.** An open that meets a node in use fails with `ESTALE`, and the kernel's one
  retry looks up a new node. With `--shared-opens`, it leads to the node of the shared handle instead.
- **A bounded table of threads** connects a lookup with the open that follows it, and a retry with its cause.
- **`/proc`.** A file's lookup reads `/proc/TID/syscall` at most once. A directory's reads nothing, except when an
  uncached name turns out to be a directory. The time of a directory is fetched at the first `GETATTR` after `OPENDIR`.
  `/proc/PID/maps` is read in one case: an open without a lookup of a node that shows an outdated handle.
- **Killed writers** are watched with a pidfd each, which later requests poll. No goroutine waits.
- **Fencing** follows ancestry. An orphan counts if it started after the open, shares the opener's control group, and
  has a foreign session or is in the job of an opener that may have forked. So a younger process of the holder's job
  can get `EIO` although it is no descendant. The old mount's mark in a resource limit told them apart.
- **For kernel-cached entries:** `fillEntry` writes every entry's timeout, and every change of a name goes through
  `runAtName`, where the ancestors can be checked. Neither is done yet.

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
| Drop `default_permissions` | Not tried. It belongs with cached entries |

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

## CPU

The mounts' CPU in µs for each operation of `bench`'s claims workload: 4 hosts, 1 gateway, 1 store, about 300 operations
a second for 30 s. The three clusters of a seed ran at once on four cores of a heavily loaded machine. Nothing is tuned.

| Mount | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|
| New | 451 | 433 | 484 |
| Old | 558 | 539 | 598 |
| 02de6a0 | 353 | 334 | 376 |

That is 19% below the old mount and 28% above 02de6a0, whose kernel cached directory entries. In 20 s the new mount had
15,501 `LOOKUP` and 3,258 `GETATTR` requests against its 8,015 and 2,357, 87,000 calls of `clock_gettime` against
42,000, and 1,039 of `openat` against 102.

## Tests that fail on the new mount

The suite ran in parts on several commits, never whole on one. Run `test/run-new-core --all` first.

These check a heuristic that the contract no longer has. Change or delete them with the old mount.

| Test | It needs |
|---|---|
| `TestDirectoryTimesShowAnotherHostsChangeAtOnceAndThenStay`, `TestDirectoryTimesAreCurrentThroughAnOlderDescriptor` | `/proc` at a directory's lookup. The contract allows a time to be 2 s old |
| `TestCreateAtAMovedDirectoryReturnsEEXISTDuringRenames` | The caller's kernel stack. The create gets `ESTALE` |
| `TestSynchronousReadAdvancesOnlyForALockHolderThatUsesPages/late_mapping` | `/proc/PID/maps` at a lock |
| `TestSharedOpens/handles/bind-mount` in `test/programs` | A reader that is isolated from a writer of its revision under `--shared-opens` |

Without a test: after a lock on another file, the first use of a *writable* handle's mapping beyond the old end gets
`SIGBUS`, on both mounts. So can a read-only one that is idle in a process with more than 32 read-only handles.

Not run on the new mount: pjdfstest, fsx, the race detector, and a mount by a user other than root. `verify` ran 4 seeds
of 45 s. Seed 9001 failed on a copy that was kept twice after a backup's rename, which `verify` has since come to accept.

## To make it the default

1. Fix or remove the tests above.
2. `cmd/duplexfs/mount.go` parses its flags into `client.Config` and `fusefs.Options`, and `mount_session.go` converts
   them. Parse into the new types. `path_argument.go` needs `fuseserver.ReadAddress`. No other file imports the four.
3. Delete the four packages, `--new-core`, `devcluster.NewCoreVariable` and `test/run-new-core`; rename `fuseserver`.
4. `registerMetrics` in `client/remote` unregisters the old mount's counters of the same names. Use `promauto`.
