# The CPU of synchronization

The goal was half of a gateway's CPU. Synchronization is 70% of the replicated transitions, so it seemed to be the largest share.
It is not. In a profile of 10 gateways at 1x on separate machines (5 replicas, a run that became overloaded), the workers of imports
and exports took 8%, their commands 9%, the times of directories 3%, the queue 2% and the scan 2%. On a shared machine, a run at 0.05x
without PUTs still used 765 µs per file operation, against 842 µs with them (one run each).

## What was changed

Counts are for 7 s of `bench claims --sparse --store-profile s3 --seed 7`, one run each. Each change has a counter of its own, except
that the first and the third both reduce proposals; the first was counted before the third existed. The last count of the third includes unrelated changes.

| Change | Setting | Before | After |
|---|---|---|---|
| A busy shard commits its transitions every 100 ms instead of every 2 ms | 3 gateways, 0.05x | 12,509 proposals | 8,339 |
| Events go to each node in one call every 200 ms, not to each shard every 20 ms | 3 gateways, 0.05x | 1,764 calls | 207 |
| Lazy messages share one call per pair of nodes, and a shard trims all its outboxes in one command | 3 gateways, 0.05x | 1,619 calls between shards | 379 |
| The queue's receivers no longer wait for their handlers | 10 gateways, 0.25x, 10 s, three runs | 6,578 to 6,994 receives | 5,069 to 5,124 |

A batch is paced only if the previous one had 3 items, and only until it has 64, because a longer burst delays `stat`. A transition
is not paced if a file operation waits for its key, another key for its worker, or if it belongs to a move.

The lazy messages were found by accident: 20 gateways at 0.03x made 32,000 proposals in 7 s. Each new key sends its directory's time
to the parent's shard, so nearly every pair of shards had a call, a delivery and a trim twice a second, all at the same instant.
Each node now flushes at its own phase.

## Together

An idle 32-core machine, `bench claims --hosts 40 --gateways 10 --store-profile s3 --sparse --load 0.25 --duration 10s` with 3 replicas
and `--scan-rate=1`, three alternating runs. The CPU of each change alone was not measured.

| | Before | After |
|---|---|---|
| Gateway CPU per file operation (µs) | 637, 709, 708 | 652, 667, 664 |
| Export lag p99 (ms) | 1,122, 416, 391 | 494, 582, 481 |
| Import lag p99 with a feed delay of up to 2 s (ms) | 2,507, 2,146, 2,146 | 2,408, 2,359, 2,310 |

The first run before was starved of CPU by other tenants, which makes larger batches too. The gain is 6% at the median, for 0.1 s of
export lag and 0.2 s of import lag. The goal is missed: imports that cost nothing would not reach it.

## Lag against CPU

The two intervals are the cause of the higher lag since `0700cb2`. Three clusters of 3 gateways ran side by side at 0.06x with the `local` profile, once, on a loaded machine:

| Events | Transitions | Gateway CPU (µs) | Import lag p50 / p99 (ms) | Export lag p50 / p99 (ms) |
|---|---|---|---|---|
| 200 ms | 100 ms | 687 | 191 / 336 | 369 / 477 |
| not paced | 100 ms | 693 | 119 / 208 | 365 / 487 |
| not paced | not paced | 738 | 74 / 123 | 309 / 426 |

With 7 gateways, 50 ms and 25 ms cost 10% more CPU than 200 ms and 100 ms. The limit of 1 s is met and the CPU target is not, so transitions stay paced.
The calls for events grow with the square of the cluster, so their interval is now 20 ms per gateway, up to 200 ms. With 3 gateways that
changed the import lag from 186 / 350 ms to 137 / 224 ms, at 771 and 773 µs.

## One flat directory

The same machine, `bench hot-spot --kind directory --hosts 4 --stores 1 --store-profile s3 --sparse --documents 10000 --load 0.01
--object-load 1.43 --duration 6s`, three alternating runs. It sends 15,000 new keys a second to one directory, and 6,400 overwrites elsewhere.

| | Before | After |
|---|---|---|
| Gateway cores | 4.16 to 4.28 | 3.59 to 3.82 |
| Import lag p99 (ms) | 2,212 to 2,228 | 2,146 to 2,163 |
| Queued events, second and last quarter | 42,000; 47,000 to 48,000 | 42,000; 50,000 to 52,000 |
| `stat` p99 (ms) | 179 to 233 | 72 to 183 |

One shard imports at that rate within the lag limit, but `stat` misses its own, and 6 s do not show that the backlog is level.
No host listed the directory or renamed its files.

## Not built

- **Stages without a goroutine per key.** A batch now starts its workers together and wakes them together. What remains for each key
  is its own HEAD, which needs its own connection and wait. Stages would need a second form of every procedure, for a part of 8%.
- **Imports on demand.** See `head-or-trust-events.md`.

## The export lag at 20 gateways

Its p99 of 1.9 s on separate machines was not reproduced: 20 gateways on one machine at 0.03x with a 3 ms round trip had 0.66 s.
Two loads grew faster than the work, and both are reduced: the simultaneous flush above, up to 6,400 deliveries and as many trims for
80 shards, and the scan, 1,000 listings a second. Neither is confirmed as the cause. `duplexfs_bucket_request_seconds` would show
whether the store was slow.
