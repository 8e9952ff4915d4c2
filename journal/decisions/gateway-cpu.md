# Halving the CPU of a gateway

The target is 11 cores at 1x, or 183 µs per file operation. It is missed: the changes below save 4 to 9% in short runs at low load.

Every local figure is from a 32-core machine that other work overloaded. *Side by side* means that the variants ran at the same time
with one seed and 10,000 documents, once. *Switched* means one cluster of 7 gateways at 0.1x in which the change was turned on and off
every 0.5 to 4 s; the result is the median of 7 or 9 blocks of 8 s, and under 3% is noise.

## Profile

Percent of gateway CPU before the changes, with the `s3` profile. The first column is from `perf`; `pprof` does not see the monitor thread.

| Cause | One machine: 5 gateways, 3 replicas, 0.15x | Separate machines: 10 gateways, 5 replicas, 1x |
|---|---|---|
| µs per file operation | 595 | 511 |
| Calls: sockets and TLS | 15 | 10 |
| Calls: handlers, mostly lookups | 12 | 13 |
| Imports | 6.5 | 5.5 |
| Exports | 4 | 4 |
| Raft: frames, rounds and the log | 20 | 13 |
| Applying entries | 8.5 | 11 |
| Flushes, compactions and their writes | under 0.5 | 23 |
| The scheduler | 16 | 6 |
| The runtime's monitor thread | 7 | |

Lease renewals are below 0.5% in the first run. A short run never compacts, so it hides the largest cost of a long one.

## Roofline

A file operation brings about 1 call, 0.5 requests to the bucket or the queue, and 0.16 commands that a host waits for. With the measured
primitives (84 µs for a call that finds the server idle, in `rpc.md`; 663 µs for a lone commit and 37 µs in a full batch, in `replication-cpu.md`;
90 µs per bucket request, in the first profile) that is 135 to 235 µs before any state is read or written. The target therefore needs fewer
calls and bucket requests per operation, and a call is what P4 costs. Recording changed directories instead of keys is in `head-or-trust-events.md`.

## Kept

| Change | Gain alone | Cost |
|---|---|---|
| Tables and blob files are written in 256 KiB, not 4 KiB | `BenchmarkImports`: 39.7 to 32.1 µs | |
| Level 0 is compacted after 5 flushes, not 2 | Then to 25.4 µs. With three times the reads, 64 to 57. | A read visits more tables |
| The monitor thread sleeps 400 µs longer | Switched: 5% and 8% | Needs `CAP_SYS_NICE`, which the packaged unit does not grant |
| Both directions of Raft share a TCP connection, so replies carry the acknowledgements | Switched: 4% | A frame can be lost when the connection changes |
| Followers outside the quorum get entries once per tick, not every 12 ms | Side by side, 6 gateways, 0.04x: 5,725 to 4,948 frames/s and 4% of CPU. Switched: none. | They trail by up to 100 ms |
| A write set refers to the entry for the bytes of a save, and lists each key once | Under 200 bytes for a value of 16 KiB, which was sent twice. CPU not measured. | A search of the entry |
| A follower waits one tick for a write set | Copied entries: 94% at 1x before, over 99% at 0.04x after. Running the rest had been 2.5 to 5% of CPU. | An entry can apply 100 ms later |

All but the last, side by side: 1,296 to 1,181 µs with 5 gateways at 0.03x. With 3 gateways at 0.04x to 0.07x, four runs saved 4 to 8%;
in three of them the machine was so overloaded that every variant fell seconds behind.

In a later profile at 1x, compactions with their writes fell from 16.3% to 9.7%, but seeks rose from 6.0% to 10.8%. That run had a larger database
and followed three failovers, so the net gain of the second change at 1x is not known.

## Tried and not kept

| Design | Result |
|---|---|
| Lookups run to completion on the read loop, which another goroutine takes over if the handler waits (`f40592a`) | Switched: no gain. That hand-off was only a fifth of the thread wake-ups. |
| 2 processors at low load instead of 4 | Side by side: 9% less CPU, and `stat` p99 rose from 12.5 to 22 ms |
| Profile-guided optimization with the profile at 1x | Side by side: 2%, for a profile that must be maintained |
| No spare follower for urgent entries | Switched: 2%. A commit would wait for the slowest member of its quorum. |
| Transitions every 200 ms instead of 100 | Switched: 2.5% |
| Compaction after 8 flushes; blocks of 16 KiB; larger index blocks and files | `BenchmarkImports`: 11%, 11% and 4% more. Each makes a read that misses the caches slower, which that benchmark rarely does. |

Replicas that keep only the log were not built. They would remove the followers' share of applying and compacting, about a quarter of the second
profile, and a failover would then wait for a snapshot.
