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

## Second pass: five replicas
With 5 gateways and 5 replicas, appliers took 24% of a gateway's CPU, 18 points of it on followers. Rounds (the loop, frames and syncs)
took 23% on a saturated machine. Where cores are free, rounds are smaller, and they and the scheduler took 48%.

| Change | Effect alone (load 0.06, one profile each, loaded machine) | Cost |
|---|---|---|
| Followers copy the leader's writes (`write_sets.go`) | Appliers 15.1 to 7.5 s of CPU in 20 s | Small values cross the network twice. A new leader has colder caches. |
| Only a quorum gets an entry at once (`deferral.go`) | Frames of one node: 72,800 to 57,400, although that run had more rounds | A failed follower delays commits by 12 ms until it is ranked last |
| Pacing of 8 ms, or until 16 commands wait; no spare follower below 0.3 ms | Frames: 57,400 to 48,500, on a busier machine | Up to 8 ms for each command of synchronization |
| The goroutine that has read a frame or synced runs the round | Removes 2 of a follower's 3 wake-ups; its CPU was not measured alone | |

All four on a quiet 32-core machine, three alternating runs of `bench claims --gateways 5 --hosts 48 --sparse --load 0.15 --duration 10s`:

| | `1b9c509` | `2e1b421` |
|---|---|---|
| Gateway CPU per file operation, µs | 854, 886, 920 | 703, 709, 743 |
| Store CPU, µs | 447, 447, 474 | 417, 421, 437 |
| Save p50, ms | 2.7 to 2.8 | 2.8 to 2.9 |
| Save p99, ms | 10.0, 10.4, 43.5 | 9.3, 9.6, 10.0 |

Logging writes instead of commands was rejected: it needs speculative state on the leader and a new log format. As hints, write sets need neither,
and losing one is harmless. Followers that keep only the log were not built. They would save about a tenth more, but a failover would wait for a replay or a snapshot.

## Parts that had to justify themselves
| Part | With | Without | Decision |
|---|---|---|---|
| Frame codec, against protobuf (`BenchmarkCodec`, 3 runs) | 0.66 to 0.80 µs and 4 allocations per append | 1.9 to 2.1 µs and 14 | Kept, narrowly: under 1% of a gateway, but encoding is on the one loop |
| Read cache: gets, sets and flushes in a 20 s profile (1 run) | 4.2 s, 9.6% of the gateways | 5.3 s, 11.1% | Kept. It also tells followers which keys need no tombstone. |

## What remains
The goal was half, and the gain is a fifth. A save that arrives alone still costs 3 syncs and 4 frames with 5 replicas, and system calls are 22 to 27% of the profile.
Only delaying saves would batch them further, and a contended lock cannot afford that. Running handlers on a connection's reader was not built:
the whole scheduler is 5% of a saturated gateway, and a handler that waits for the disk would stall every call of that host.

A large value is written twice on each replica, to the log and to a blob file. Referring to it in the log would halve that, and
would need garbage collection of segments.

## The layer by itself, at `36d97cb7` or earlier

Single runs on a 32-core AMD EPYC VM with one virtual disk. Three nodes run in one process, over TCP without TLS. Each command looks
up a new key and stores it, and is paced. CPU is the sum for the three replicas.

    GOMAXPROCS=8 go test ./internal/cluster/replication -run - -bench 'Propose|Read' -benchtime 2s

| Command | Clients | Commands/s | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| 200 B | 1 | 2,050 | 0.46 | 1.1 | 663 |
| 200 B | 64 | 35,000 | 1.6 | 5.4 | 69 |
| 200 B | 1,000 | 188,000 | 3.8 | 23 | 37 |
| 16 KiB | 1 | 1,270 | 0.65 | 2.8 | 1,132 |
| 16 KiB | 64 | 12,100 | 4.9 | 12 | 395 |
| 16 KiB | 1,000 | 15,300 | 40 | 353 | 342 |

A linearizable read of a cached key takes 0.44 µs.

    go test ./internal/cluster/replication -run - -bench Restart -benchtime 50000000x

| Keys on one node, inserted at full speed | Peak memory, with a 256 MiB cache | Restart, including replay and election |
|---|---|---|
| 5 million (2 runs) | 482 to 486 MiB | 1.4 to 2.8 s |
| 50 million | 763 MiB | 2.2 s |
