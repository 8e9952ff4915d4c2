# The CPU of a lightly loaded mount

## Problem

At peak each of 400 mounts serves 150 operations/s, so nearly every request finds its process asleep. The first version used about
650 µs per operation: 39 cores for the mounts alone.

## What each change gains

Five mounts of each variant shared one `bench claims` run at 150 operations/s per mount, so all saw the same noise (32-core VM, load
average 70 to 80). Two runs.

| Variant | CPU per operation, µs | Anonymous memory, MiB |
|---|---|---|
| Ordinary system calls, 32 processors | 685, 636 | 41, 34 |
| Ordinary system calls, 1 processor | 453, 462 | 24, 21 |
| Raw system calls on `/dev/fuse`, 32 processors | 489, 472 | 37, 35 |
| Raw system calls, 1 processor | 296, 290 | 24, 21 |
| **Raw system calls, processors follow the load** (`internal/platform/governor`) | 309, 294 | 26, 21 |

A fixed single processor caps a busy mount: 32,000 cached reads by 16 processes took 3.6 s, against 2.5 s with two
processors and 2.9 to 3.2 s with the governor. TLS for large files needs several.

The first governor kept a busy mount's processors 60 to 70% used, and callers queued. `bench small-files` (4 mounts, 6,000 files of 4 KiB,
tmpfs, three alternating runs on a loaded machine; the ranges overlap):

| | Creates/s | Cached reads/s | Locked edits/s | Mount CPU, s |
|---|---|---|---|---|
| 60 to 70% used | 3,900-6,700 | 10,200-32,400 | 2,900-3,900 | 11.2-12.9 |
| **30% used** | 6,000-7,200 | 21,900-36,400 | 3,300-4,600 | 11.8-15.9 |
| Always 32 processors | 5,200-6,400 | 20,200-36,300 | 2,700-4,900 | 18.4-21.2 |

## What is left

The profile shows about 4 context switches per operation and no hot function: the switch takes 20%, waking the caller and the gateway 10%, and
all of user space about half, spread thinly. One action makes about 6 FUSE requests, of which 1.7 look up directories. The floor for this design is one
request and one call per `stat`, so two wake-ups.

| Idea | Result |
|---|---|
| Huge pages for the heap (`MADV_COLLAPSE`) | 233, 232, 255 µs against 252, 237, 259. Not worth code that depends on the runtime's layout. |
| Filling the page cache at open, which removes a READ | No change here. A request that directly follows another is cheap, so fewer requests gain less than their count suggests. |
| Directory entries that outlive their lease, with `ESTALE` for stale ancestors | Not built. It would remove about 1 request in 6. A paused mount would let `stat` of a renamed directory succeed, unless the mount took over all permission checks from the kernel. |
| No FLUSH for read-only handles | Not built. It would remove 1 request in 4 from a cached read, but `close` would no longer release `fcntl` locks before it returns. |
| Answering the `stat` calls of `ls -l` from the listing | Exact only under a lease. See [path-resolution.md](path-resolution.md). |
| Read leases on files | See [read-leases.md](read-leases.md). |

## Memory and idle cost

The kernel forgets nodes only under memory pressure, so above 24,576 the mount asks it to. After `du` of 110,000 entries a mount had
35 MiB of anonymous memory. Idle, it then used 0.03% of a core.
