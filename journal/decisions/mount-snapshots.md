# Snapshots behind the kernel's caches

## Problem

Each handle reads its own revision, but the kernel keeps one size and one page cache per node, and `fstat` names no handle.

## Which node a handle gets

| Option | Outcome |
|---|---|
| A node per revision | Not built. Two readers of one revision share it. When one takes a lock and advances, the node cannot have both sizes. Each change also costs a second LOOKUP. |
| **A node per open handle** | Chosen. An idle node is reused, with its pages if the content is the same. An open of a node in use gets `ESTALE`, and the kernel's one retry gets a private node. After that, lookups of the contended file hand out private nodes directly. |

## Page cache against direct I/O

Commit `3cfb923` has both (`DUPLEXFS_MOUNT_EXPERIMENT=direct,no-store`). 3 gateways on tmpfs, on a 32-core VM with a load
average of 160 to 290 from other work, so compare columns. Ranges are over three alternating runs.

| | Page cache, filled at open | Page cache | Direct I/O |
|---|---|---|---|
| Claims workload, mount CPU per operation, µs | 237-259 | 237-268 | 237-263 |
| `cat` of 1,000 files of 16 KiB, first time, s | 0.63-0.82 | 0.74-1.06 | 0.82-1.18 |
| The same, three more times, s | 1.11-1.32 | 1.18-1.64 | 1.89-2.47 |
| 512 MiB, first and second read, s (one run) | 0.71, 0.19 | | 0.82, 0.79 |

They are equal on the main job, where a host seldom rereads an unchanged file. The page cache wins every reread, so readers use it.
Storing a file of up to 128 KiB at open saves the READ; that is near the noise. Writers use direct I/O, because the mount
must see each of their accesses (see [handle-states.md](handle-states.md)). `O_SYNC` writers are cached, because the kernel then sends one FSYNC after a write of any size.

## What went wrong

The price of the page cache was correctness work. All four were found by the checker or the benchmark, not by the first tests.

- **Early end of file on growing logs.** The first version invalidated a node's attributes at each change. The kernel discards any
  reply that is in flight during an invalidation, including the GETATTR that carries the new size.
- **Zeros at the end of a log.** The size grew while the page with the old end was still cached.
  Both are fixed by the three rules in `internal/mount/fusefs/size.go`. An empty NOTIFY_STORE does not raise the size; it takes one byte.
- **An old revision after another handle closed.** The release reset the node's revision, which is the lower bound of the next open.
- **`ENOENT` for a name that is constantly replaced.** The retried open lost the race again. Its lookup now keeps the content.

With a 2 s timeout the checker found three more:

- A handle whose save was merged, and which then failed to fetch the result, conflicted with its own write. It now fetches before its next save.
  A dirty handle decides whether it can advance by comparing bytes, because an export makes every extent look changed.
- A create that timed out but applied, and a new file whose upload failed, stayed on the mount without an object for as long as the lease lived.
  The mount now withdraws both in the background.

With the cluster confined to a few cores, `TestHandles/concurrent-opens` read new bytes followed by the previous revision's cached pages in 6 of 216 runs.
`fstat` showed that the kernel still had the old size. A new size had needed no invalidation if it went to the thread that got the old one, but that thread can be descheduled
before it applies the reply, while the kernel discards a second thread's. Such an open now uses direct I/O: 0 of 465 runs.

A scratch file that stayed open for minutes after its unlink came back as a conflict copy, because the gateway had reclaimed the record of the unlink.
The mount's periodic check of writable handles now learns of it in time.

## RELEASE arrives after close has returned

FLUSH cannot tell the last close from any other, so `flock` locks and bare truncations end at RELEASE. On the same host, the request
loop registers a RELEASE before it reads the next request, and lookups and locks wait for it. For other hosts, a lookup waits up to
100 ms for a truncation that was just closed, and a refused `flock` is tried again after 10 ms. These two cover the delay; they are not bounds.

## Known windows

- A directory's entry stays in the kernel for the rest of its lease. The kernel applies a LOOKUP reply when the caller next runs, so a recall
  waits until 20 ms after the last reply. A caller that is descheduled for longer at that instant keeps the old entry for up to 0.9 s.
  Unhashing the entry would be exact, but breaks `getcwd` inside the directory.
- An invalidation waits in the kernel, uninterruptibly, for the requests that hold its lock. It is not sent while one of them is stalled, but a mount that
  is killed during a short wait stays until [its watchdog](../bugs/killed-during-notification.md) aborts the connection.
- A reply that a caller applies more than 1 s late can displace a newer one.
