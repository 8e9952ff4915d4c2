# The mount's CPU is cache misses and wake-ups

**Problem.** At 0.5x a file call cost the mounts 269 µs, or 205 with pinned hosts. The budget at 1x is 130. **That is still missed:**
these changes gave 12 to 15%, and [pinning](pinned-hosts.md) is a property of the benchmark.

**Method.** `bench claims` with 28 to 36 pinned hosts at the host rate of 1x, on 6 cores of an AMD EPYC VM whose host was overcommitted.
The same binary took from 183 to 283 µs in different runs, so variants ran side by side, chosen by host. Equal variants agree within 2%.
`perf record -p` inflates context switches here, so the profiles are per core.

## Where it goes

| Per action, before | Count |
|---|---|
| FUSE requests | 4.9: `LOOKUP` 2.8, `RELEASE` and `FLUSH` 0.36 each, `OPEN` 0.31, `GETATTR` 0.19, `READ` 0.12, `WRITE` and `FSYNC` 0.11 each |
| Calls to gateways | 2.1, of which 1.65 are lookups, including the generator's polls |
| System calls | 34: `epoll_pwait` 11.7, `read` 11.3, `write` 7.3, `tgkill` 1.3, `pread` 1.2 |
| Context switches | 7.0, of which 1.8 are preemptions |

| Part, afterwards | Share |
|---|---|
| Kernel: socket writes 10, sleeping 9, FUSE replies 8, reads 6, `/proc` 3, other 5 | 41% |
| Go's scheduler, channels and poller | 12% |
| Allocation and collection | 9% |
| Maps | 7% |
| TLS | 4% |
| About 200 functions of the mount, nearly all below 0.7% | 27% |

A chase of 200 pointers shows why. After a sleep of 0.3 ms a load takes 17 ns. After 3 ms it takes 125 ns, 213 ns if each is in another
part of a huge page, and 301 ns with small pages. A host sleeps 13 ms between actions, so one map access costs it about 1 µs.
Removing an access often only moves the miss to the next user of that memory.

## Changes

| Change | Before, after (µs) |
|---|---|
| The loop answers lookups of leased directories itself. A `stat` gets no extents. `READ` and `WRITE` are decoded in place. Five maps are slices or skipped. A call allocates no timer, closure or second buffer | 283, 265, as one batch |
| The heap is committed to huge pages once | 214, 209 |
| All changes of that time, also those of others: standard keys; host affinity; uniform keys | 281, 240; 216, 185 and 244, 212; 277, 243 |

**Huge pages save 9%** (229 µs without them). But this VM returns free memory to its host, so the first use of 2 MiB takes about 3.7 ms
without preemption, and the mount repeated its collapse whenever the heap grew. In one run with 100 mounts that was 45% of their
CPU time in the first 2.5 s, and `stat` p99 stayed near 1 s for 4 s. A mount now commits 24 MiB at its 256th request, and has 31 MiB of private memory instead of 27.

## What gained nothing, or was not built

| Option | Result |
|---|---|
| Code in huge pages | 183, 183. ext4's large folios had already mapped 43 of 49 MiB that way |
| A profile-guided build | 217, 214, for 4 minutes of CPU time in each cold build |
| Two pollers on a gateway | At 6,000 to 7,500 calls/s the gateway took 5 to 20% more CPU. One thread is an estimated 65% busy at 0.5x, so 1x will need two |
| No pacing of the poller | `stat` p50 1.0 to 1.6 ms instead of 1.7 to 2.3, for about 3% more CPU on gateway and mount, and the same p99. On 32 cores at 0.45x, one run each: p50 1.5 ms instead of 2.0, p99 10.4 instead of 10.5, gateways 249 µs instead of 237, mounts 240 instead of 221. Pacing stays |
| One call for a cold claim and its document | It needs the path from the caller's memory. That read can wait for the mount itself, so it cannot bypass the scheduler, and waking the monitor thread costs about as much as the 0.33 calls it saves (estimate) |
| Directory leases of 4 s | An estimated 0.5 fewer FUSE requests, or 1.5% of all CPU time, but a rename would wait 4 s for a paused host |
| `FOPEN_NOFLUSH` for readers | A close must release the process's POSIX locks, which may be taken after the open |
| One lease for all gateways | With 3 gateways, separate renewals are 0.2% of the calls |

## A saturated core

With 128 running actions of a kind on each saturated core, a call cost 323 µs. The monitor thread took 10% of that. Replies were late, so the mount
expired entries, and opens asked the gateway again. With 16, the limit that each of 16 cores has, it cost 237 µs, against 279 below saturation.
A timer slack of 400 µs for the monitor thread then gained nothing, with or without saturation.

## The floor

Kernel work and Go's scheduler are half of the cost, and follow from the 7 wake-ups of an action. At 180 µs, a mount without any logic of its own
would so cost about 95. Reaching 130 needs 60% less of everything else, or fewer requests than the contract allows.
