# A cheaper load generator, and one that bypasses FUSE

## Problem

The generator of `bench claims` cost 235 to 247 µs per file call, against a budget of 90 at 1x and a floor of 47 to 66 for a bare caller.
A timer woke one goroutine, which handed each action to a worker. For each blocking call the runtime's monitor thread took the processor away and
woke another thread. Also, gateway gains show only at rates that real mounts cannot reach on a few cores: ablations that saved 14% through
mounts at 0.07x halved the cost without FUSE at 0.4x.

## Decisions

- **In-process hosts** (`--in-process-hosts`) call `client/session`, not the RPCs, so they follow protocol changes. They repeat the lookups that the kernel
  sends before a create, a rename and an unlink. They have no kernel cache and a block cache of 2 MiB.
- **No handoff.** An idle worker claims the next action from an atomic cursor, and sleeps in `nanosleep` until its offset. The limits and queues for each
  kind of action are unchanged. Nothing before a `stat` takes a mutex.
- **512 processors and a slow monitor thread** during the load, so that a blocked thread needs no successor.
- **PUTs and GETs on blocking sockets**, with a small signer of their own. The product's bucket client repeats transient failures.
- **Visibility polls** sleep and read in the same way.

## Measurements

3 cores of a machine with a load average of 25 to 70, 30 mounts, 1 gateway, 1 store node, runs of 4 to 8 s in turn on one cluster. The mounts had no
kernel-cached entries yet. Differences below 15% are noise. Nothing ran at 0.5x on real mounts.

| Generator, µs | Before | Workers, runtime and sockets | Also the polls |
|---|---|---|---|
| Mix at 0.04x, per file call | 203, 207, 184, 193, 193 | 166, 160, 148, 151, 172 | 132, 129 |
| 3,000 `stat` and 1,000 reads/s, per action | 146, 128 | 93, 93 | |
| 6,000 GET/s | 95, 76, 87, 92 | 67, 64, 63, 76 | |
| 2,500 PUT/s | 104, 128, 131, 115 | 126, 133, 132 | 131, 128 |
| `start_delay` p99 of the mix, ms | 5.2 to 10.1 | 2.4 to 4.2, and 215 in a stall of the cluster | 3.5, 9.2 |

The three parts of the middle column were not measured apart, because each needs the others: blocking sleeps and sockets would hold all of a few processors.
PUTs alone gained nothing at that rate. Before the change of the polls, 41% of the mix was system calls other than sleeps and sockets, mostly FUSE, whose cost follows
the number of requests, and 17% was the polls, whose rate does not grow with the load.

On a plain directory, 49,000 actions/s (the rate of 1x) for 25 s cost 23 µs each, with a `start_delay` p99 of 0.8 ms, a maximum of 7 ms and 386 MiB.
The old generator took 9 µs there, with a p99 of 2.5 ms: calls that never block let it run a millisecond of actions on one thread.

## What failed

| Attempt | Result |
|---|---|
| Offsets rounded to 250 µs or 1 ms, to share timer interrupts | No gain (115, against 117 and 118), and the rounding adds latency |
| Workers that never park | No gain beyond the noise, and after a stall thousands of threads would compete for the processors |
| 512 processors with a small heap | A collection stopped the world for 5 to 14 ms and marked for 12 to 41 ms, every 2 s: p99 5.4 ms, maximum 116 ms. Now the heap has 512 MiB of headroom, and the first collection precedes the load. The run of 25 s above then had none. |

## Pinning

`--pin-hosts` runs each mount and its caller on one core. In three pairs of the mix, before the change of the polls:

| | Unpinned | Pinned |
|---|---|---|
| Generator, µs | 166, 160, 148 | 171, 137, 137 |
| Mounts, µs | 314, 300, 310 | 310, 262, 266 |
| `stat` p99, ms | 21, 13, 1,253 | 27, 22, 15 |

It saves up to 13%. It is off by default, because a pinned mount waits for its core while others are idle, and 3 shared cores cannot show what that does to the tail.

## Preparation and final check

On the same cores, 15 s at 0.03x on a million documents took 9 s to prepare and 4 s for 10,000 final checks. Both already run 512 calls at a time, so they are unchanged.
