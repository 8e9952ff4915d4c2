# The mount's CPU for each call: fewer requests, and no single thread

**Problem.** The budget at 1x is 130 µs for each file call, and 280 at 0.5x.

**Method.** `bench claims` with 36 or 40 hosts on 4 cores of a loaded AMD EPYC VM, at the host rate of 0.5x (38 actions/s
each), few PUTs, 20 to 30 s after 8 s of warm-up. The variants ran side by side in one run, through `--product-binary` and
a script that chooses by host. Equal variants agree within about 4%, and runs differ by 20%. It was not run with 400 hosts.

**Result.** In three alternating runs, the first commit with the new mount took 393, 352 and 366 µs, and the code with all
these changes 231, 220 and 239. That includes the changes of the same time to lookups and the RPC layer.
One run each gave 205 µs at the host rate of 1x (24 hosts), and 323 at that of 0.1x (60 hosts).

One trap: a variant whose executable fewer processes share is up to 10% slower, probably because its code is less often
in the shared cache. The first two rows have that bias against the new code. The others use one file, or one for each variant.

| Change | Before, after (µs) | Kept |
|---|---|---|
| [Cached directory entries](cached-directory-entries.md), and `clock.Now` without a system call (4% of the profile) | 332, 299 | Yes |
| Frequent requests decoded in place; no map or lock for moves and renames unless one is pending; no repeated interrupts; no `GETATTR` after a closed listing; `pidfd` calls that bypass the scheduler | 271, 246 | Yes |
| Heap in huge pages | 280, 260 and 246, 239 | Yes. From 18 to 23 MiB for each mount, so 2 GiB more for 400. Page faults fall from 0.8 to 0.15 for each call |
| Evicted blocks reused: 8 hosts that only read documents of real sizes | 589, 544; 584, 571; 338, 300; 391, 362 | Yes. 5 MiB more once the cache is full |
| Timer slack of 10 ms for the monitor thread | 280, 267 | No. A blocking notification could hold the only processor for 20 ms. After the second row that thread wakes 10 times a second |
| Code and constants in huge pages | 302, 296 and 268, 270 | No |
| The runtime's other mappings in huge pages too | 302, 295 and 268, 270 | No. 10 MiB more |
| A profile-guided build | 251, 261 | No |
| Each mount pinned to one core; `SCHED_BATCH` | 249, 246; 249, 240 | No |
| One thread: see below | 250, 253 and 250, 250 | No |

## One thread gains nothing by itself

A prototype replaced Go's poller with one blocking `ppoll` on `/dev/fuse` and the sockets, and silenced the monitor
thread. That removed a third of the reads (253 µs). A second variant also ran `LOOKUP`, `GETATTR`, `FLUSH` and read-only
opens on that thread, with their calls to the gateway, so without any goroutine switch (250 µs, against 250).
It kept today's logic and allocations, and `ppoll` registers its descriptors in each call, which `epoll` does not.
An earlier study's floor, without logic or allocation, gained 30% from one thread. A real one would have to
duplicate the lookup path without allocations to get any of that.

## What remains

An action has about 4.9 FUSE requests (1.7 lookups of directories, 1.2 of files) and 2 calls to a gateway, of which about
half look up a cold directory. The mount wakes 7 times for them. No function of its own has 2% of the profile, which
suggests that each wake-up mostly refills caches. The VM has no hardware counters to prove that.

| Part | Share |
|---|---|
| Kernel: replies to FUSE 11, socket writes 10, sleeping 9, reads 6, `/proc` 3, other 5 | 44% |
| Go's scheduler; allocation; collection | 9%; 7%; 2% |
| RPC, TLS and routing | 10% |
| `client` and `dirlease` | 11% |
| `mount` | 12% |
| Clock, encoding and the rest | 5% |

So 130 µs needs fewer wake-ups more than shorter code. The candidates are one call for a cold claim and its document,
and long entries (1.2 requests), which [cost the kernel's permission checks](cached-directory-entries.md).
