# A cheaper simulated store: the front end, not the log

At 1x the store serves 18,000 PUTs with their events, 6,000 GETs, 10,000 HEADs and 2,300 listings a second. Its budget is
5.4 cores, and a study estimated 10 for the code of af914e5. The study found a flat profile and proposed a log-structured store. Its
prototype took 124 µs per PUT against 340 to 400, but had no queue and no durable index.

All runs are `bench store --seed-objects 1000000 --mix-load 0.3`, for 10 to 16 s, with 3 nodes and the client on the same 4 cores of
a VM with a load average of 30 to 90. "Cores" is the CPU time scaled to 1x. The client's CPU time in the same run, which varied from
2.8 to 3.7 cores, is the control. **No run reached 1x:** 4 cores are saturated at 0.42x.

## Result

Three alternating runs of 16 s, and single runs below them:

| | Before (78e0edf) | After (dc345db) |
|---|---|---|
| Cores | 8.9, 7.7, 8.3 | 6.6, 6.4, 6.5 |
| Relative to the client | 2.48, 2.35, 2.35 | 1.79, 1.72, 1.81 |
| HEAD p99, ms, including a cold start | 481, 246, 868 | 158, 89, 157 |
| Largest node, MiB | 432 to 459 | 572 to 610 |
| Cores with the `s3` profile | 8.6 | 6.7 |
| Cores at 0.42x, saturated | 6.9 | 5.7 |

The budget is missed at the measured loads. About 0.7 cores are per round, not per request, so 1x should need 5.1 to 5.7 (estimate).

## Where the time went, and the roofline

Shares of `perf` samples. The floor is the part that the checks and the kernel need, in cores at 1x, estimated from the later profile.

| Work | Before, % of 8.8 | After, % of about 6.5 | Floor |
|---|---|---|---|
| One `recv` and one `send` for each of 40,000 requests | 11 | 12 | 0.70 |
| Parsing, response headers, signatures | 9.5 | 5.5 | 0.10 |
| MD5 of 200 MB/s | 3.7 | 1.5 | 0.05 |
| Sending packs to two nodes, with TLS, and reading all calls | 13 | 13.5 | 0.55 |
| Writing packs, with checksums | 7.4 | 8 to 9 | 0.25 |
| Reading packs | 4.3 | 0.9 | 0.02 |
| Applying, flushing and reading rows | 10 | 13 | 0.15, for an index in memory (estimate) |
| Raft and its log | 5 | 8 | near 0 with long rounds |
| Scheduler and its monitor thread | 9 | 9 | near 0 |
| The rest: handlers, calls, the queue, garbage collection; no item above 3% | 27 | 28 | |

The floors add up to about 1.8 cores. The disk takes 35 KB per PUT for 33 KB of replicas, so it is at its floor: 635 MB/s at 1x.

## Each change

| Change | Own gain |
|---|---|
| Own HTTP parser with lists for headers, pooled buffers and HMAC states, and an `epoll` loop that looks once a millisecond from 1,500 events/s | 8.8 to 7.8 cores at 0.25x, and 7.5 to 6.9 at 0.3x (single pairs) |
| A node keeps its last 192 MiB of packs in memory, and writes all packs with direct I/O | Reading packs fell from 4.3% to 0.5 to 0.9% of the profile |
| Listings share the read rounds, reads of a local shard skip them, deletes of messages share calls, and rounds take up to 256 keys | Their calls fell from 1.8% to 0.5%. Together with the cache: 6.9 to 7.0 cores, which is **no gain above the noise** |
| MD5 of a round's bodies in 16 AVX-512 lanes: 4.3 GB/s | MD5 fell from 5.0% of the profile to about 1.5% |
| At least 2 processors instead of 4, used to 75% | With 2 fixed: 1.86, 1.74, 1.72 of the client, against 1.89, 1.90, 1.91. With the policy: 1.71 and 1.86 against 1.85. |
| Overlays of 2 MiB instead of 32 | The same CPU (1.85 against 1.87). HEAD p99 of a 45 s run with small bodies fell from 260 to 38 ms. |

The last row came from a timeline of slow requests. All three nodes reached 32 MiB in the same 0.2 s and flushed every shard at once, which
took 0.7 s of CPU. The checkpoints every 20 s still coincide, and delayed requests by up to 120 ms on 4 cores.

## Why the store is not log-structured

Small bodies already bypassed the Raft log and Pebble, in packs of about 2 MB. A segment would save only each pack's file. A C program wrote
2 MiB chunks with direct I/O at 300 MB/s, beside a thread that wrote and synced 8 KiB each millisecond, as a gateway's log does. Three alternating runs:

| Layout | CPU per chunk, µs | The other thread's sync, p99, ms |
|---|---|---|
| No writer | | 0.4, 0.6, 3.5 |
| A file per chunk, in writes of 512 KiB (kept) | 694 to 762 | 1.4, 1.5, 5.3 |
| Preallocated segments of 128 MiB | 517 to 541 | 1.2, 1.5, 1.6 |
| A file per chunk, in writes of 128 KiB | 1,145 to 1,249 | 0.9, 1.0, 1.4 |

At 210 chunk writes a second, segments would save 0.04 cores at 1x. They would need their own index, recovery of torn records and reclamation.
They would also avoid one artefact: on ext4 without a journal, a run whose block group has many recently deleted inodes spent 9% of its
CPU on creating files (see [store-cpu.md](store-cpu.md)).

An index in memory would save up to 0.8 cores, but its size would follow the number of versions: 65 million an hour at 1x.

## What gained nothing, or was not built

- Polling every 2 ms instead of 1 ms: 6.4 and 6.5 cores, against 7.0 and 5.7. That is noise, and it adds latency.
- One processor: 5.25 cores (one run). A flush or a sync would then stop all requests, and 0.6x would saturate a node.
- Ending the write rounds of all nodes together would share Raft rounds, but would send 18 MB to the disk at once.
- One row per version instead of two, with the newest only in the table of current objects: at most 0.3 cores (estimate), for a change of format.

## Rates of the store, at `36d97cb7` or earlier

`duplexfs bench store` sends requests straight to the store and checks every answer. The figures are ranges of three runs with 3 nodes and the client
on the same 4 cores of a busy VM, with `nice -n -10`. Those cores limit the rates. Objects have 11 KB on average.

    duplexfs bench store --gateways 1 --objects 30000 --large-mib 256

| Request | Per second | CPU of all nodes |
|---|---|---|
| PUT | 6,300 to 7,500 | 284 to 318 µs |
| HEAD | 19,300 to 23,100 | 72 to 84 µs |
| GET | 14,500 to 17,400 | 117 to 129 µs |
| Conditional copy | 11,900 to 12,400 | 148 to 159 µs |
| Key in a conditional DeleteObjects | 35,000 to 49,000 | 39 to 50 µs |
| Key in one sequential listing | 142,000 to 160,000 | 5 to 6 µs |
| Listing of a directory of 10 keys | 20,200 to 24,100 | 70 to 93 µs |
| MiB written in 8 streams, to 3 replicas | 94 to 95 | 21 ms |
| MiB read in 8 streams, just after the write | 540 to 840 | 1.8 to 3.1 ms |

Those phases last seconds, include a cold start, and run beside a gateway that imports their events. `--mix-load` stops the gateways and sends what the
claims peak causes: 18,000 PUTs, whose events it consumes, 6,000 GETs, 10,000 HEADs and 2,300 listings a second.

    duplexfs bench store --gateways 1 --seed-objects 1000000 --mix-load 0.3 --mix-duration 16s

That run takes 1.9 to 2.0 cores, which is 6.4 to 6.6 when scaled to the peak. Medians are 5 ms for a read and 60 to 64 ms for a PUT.

A busy node trades latency for CPU time, so a high rate needs hundreds of concurrent requests:

| A node | From this rate on that node |
|---|---|
| Collects writes for up to 60 ms, and stores their bodies as one file | 300 writes/s |
| Collects reads of other nodes' shards for up to 2 ms | 300 such reads/s |
| Looks for requests once a millisecond | About 1,500 requests/s |

A node's memory does not grow with the number of objects. It has `--cache-size` for state, 192 MiB for the bodies that it wrote last,
192 MiB for large uploads, and up to 128 KiB for each small PUT in progress. The largest node peaked at 844 MiB.
