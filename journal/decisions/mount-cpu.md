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

## A regression: the runtime's monitor thread

With 400 mounts at 0.2x, an operation cost 380 µs at 0700cb2 and 650 µs at ee98c2a. A system-wide profile (`perf record -a -g`) showed what Go's own
cannot: `sysmon`, the runtime's monitor thread, took 11%, and waking it 4% more. It sleeps in an idle process until one of two things happens.

- An ordinary system call wakes it. [Lookup intents](lookup-intents.md) had added four to each lookup.
- A timer expires. The poller's timeout is in whole milliseconds, and the monitor polls every 20 µs until the timer has run.

Each row adds to the one above. Forty mounts of each variant shared one run of `bench claims --hosts 200 --sparse --load 0.1 --duration 12s` on a loaded machine.
Differences below about 4% are within the noise of this method.

| Variant | CPU per operation, µs | Context switches | Cost |
|---|---|---|---|
| ee98c2a | 592 | 11.8 | |
| Raw calls on `/proc`, no path for a near gateway, and no goroutine for an intent that is awaited at once | 464 | 7.6 | A second round trip in a new directory, if a gateway has answered within 0.6 ms |
| The probe timer of a connection stops at its last reply | 452 | 6.8 | Two timer allocations per call |
| Periodic work runs from timer descriptors (`clock.Repeat`) | 432 | 5.8 | Four descriptors |
| The governor samples every 16th request; no `errors.Is` in the loop | 414 | 5.8 | |
| `/proc/TID/syscall` stays open (another run) | 444 to 434 | | Up to 127 descriptors |
| Leases at near gateways are renewed only after an idle period (three other runs) | 7%, 2% and 5% less | | A lapsed lease costs a lookup |

The path cannot be read with a raw call. `process_vm_readv` waits for the caller's memory lock, which another of its threads can hold
while it waits for the mount. With a 1 ms round trip a mount therefore still makes about 9 switches and uses about 600 µs.

On a quiet 32-core machine, three alternating runs with 400 mounts at 0.2x: 458 (contention on the machine's host), 369 and 368 µs at 0700cb2, and 429, 420 and 408 µs
after the first four changes (a5179d4). A later comparison gave 450 (contention), 387 and 378 µs against 409, 399 and 403 µs at a4aab79. So about 5% of a regression
remains, which is what reading the caller's system call costs.

### Why not 200 µs

At 0.2x a mount serves 15 actions a second. Each makes about 5 FUSE requests, of which 3.1 are lookups, and the mount sleeps about 9 times for them and for its calls.
System calls and page faults are half of the profile, so the kernel alone takes about 200 µs per operation. Waking other processes on idle virtual CPUs is
16 points of that. No function in user space exceeds 1.3%. The cost is per wake-up on cold caches: 8 mounts that shared the load of 200 used 259 µs.

| Redesign | Change of CPU against the unchanged mounts of the same run |
|---|---|
| Lookups, opens, reads and writes run on the goroutine that reads `/dev/fuse`. It blocks other callers, so it only bounds the gain. | 0, -9% and -2%. With one processor a request already stays on one thread. |
| Polling `/dev/fuse` for 100 µs after a reply | +12% |
| Each mount pinned to one core | +15% |
| A heap in huge pages | -1%, for 4 MiB more |
| Profile-guided optimization | +1%, +3% and +1% |
| No intents at all with a near gateway | -1%, -2% and -10%, but a second call for each uncached read and each open for writing |
| No path in a directory whose last lookup found a file, at 1 ms | -7% and +2%, but a round trip more in a directory that also has subdirectories |

None was kept. Fewer requests would need directory entries that stay in the kernel for longer than the 1 s for which a paused host may delay a rename.

## Memory and idle cost

The kernel forgets nodes only under memory pressure, so above 24,576 the mount asks it to. After `du` of 110,000 entries a mount had
35 MiB of anonymous memory. Idle, it then used 0.03% of a core.
