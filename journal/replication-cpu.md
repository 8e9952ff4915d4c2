# CPU and latency of replication

All figures are from a shared 32-core VM. Unless a row says otherwise they are single runs, some while other work loaded the
machine, so only large differences mean anything.

## Roofline
One commit needs one sync on each replica and two frames for each follower. Measured with a C loop of 300 writes of 4 KiB, two runs:

| Sync | Wall time, µs | CPU, µs |
|---|---|---|
| Buffered, appending | 998 to 1,783 | 247 to 325 |
| Buffered, overwriting | 412 to 755 | 91 to 141 |
| Direct, appending | 553 to 1,381 | 186 to 286 |
| Direct, overwriting | 171 to 262 | 47 to 81 |

So the log uses direct I/O, recycles segments, and fills new ones with zeros ahead of small batches. `O_DSYNC` was not clearly better.
Old entries then come from the device, so they are read off the loop.

One sequential client gets 455 µs per commit, about twice the sync alone, and costs 663 µs of CPU on the three nodes. With 1,000
clients a command costs 37 µs. The cost is in the round, not in the command.

## Fewer rounds
Appends that only carry a commit index are dropped, which removes half of the messages of a lone commit. Followers apply on the next tick.

Pacing, on `bench claims --load 0.4` with 32 mounts; one gateway, CPU from a 10 s profile:

| Interval | Frames in the run | Loop + log writer, ms | Gateway cores, all three |
|---|---|---|---|
| none (2 runs) | 129,000 to 133,000 | 2,020 to 2,980 | 7.4 to 8.9 |
| 2 ms | 59,000 | 1,710 | 7.1 |
| 4 ms | 43,000 | 1,280 | 6.3 |

The host took CPU from the VM in some of these runs, so only the frame counts are firm. With 64 closed-loop clients, `BenchmarkPropose`
made 35,000 commands/s without pacing, 29,000 at 2 ms and 15,000 at 4 ms. A contended lock is such a loop, so the interval is 2 ms.

The mutations of a mount were later exempted, because export traffic can engage the pacer against a sequential client. On an overloaded
machine, `bench operations --entries 600`, three alternating runs, showed no clear gain: lock handovers 364 to 376/s before and 280 to
472/s after; `tar x` 135 to 173 files/s before and 143 to 183 after. The table above predates the exemption, whose CPU cost was not measured.

## State
`BenchmarkPropose`, 200 bytes, 1,000 clients, 800,000 new keys; CPU for all three replicas:

| Change | µs per command |
|---|---|
| `pebble.DB.Get` below the overlay | 217 |
| Pooled iterators with last-level filters, and a block cache that its memtables do not consume | 101 |

Those two changes were not measured apart. Pebble subtracts its memtables from the block cache, which had left none.

A flush of the overlay held the shard's lock. It now runs beside reads and updates, and the overlay is sorted only for a scan or a
flush. Afterwards, at load 0.3, `stat` had a p99 of 6.8, 7.3 and 33.5 ms in three runs. There is no run before the change at that load.

Transparent huge pages for the heap, by `madvise`: 52 and 57 µs, against 58 and 56 without. Not kept.

## What remains
At load 0.3 a gateway spends about 16% of its CPU in appliers, 7% in the loop and 4% in the log writer. Lookups below the overlay,
mostly for new keys, are about 8%, and every replica repeats them. Replicating the leader's writes instead of its commands would
spare the followers that, but needs speculative state on the leader.

A large value is written twice on each replica, to the log and to a blob file. Referring to it in the log would halve that, and
would need garbage collection of segments.
