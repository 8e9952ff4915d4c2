# Leaders by capacity, and cheaper leader changes

## Problem

[At full size](where-the-time-goes.md), the slowest actions followed leader changes that had no fault. The planner knew two kinds of gateway: one that leads its full share, and a slow one that leads nothing.
A gateway with half the speed of its peers alternated between the two, and each return queued calls for about 5 s. The names of runs below are those of that entry.

## Design

`Member.ReservedWeight` makes the existing balance treat a gateway as if it led that many more shards. The controller changes it by one shard at a time, and only in a busy cluster, because transfers cost a quiet one nothing.

| Rule | Reason |
|---|---|
| A gateway with a fault reserves a whole share, and releases one shard every 5 s once it is healthy | A new leader has twice the calls for 4 s, while hosts refill their caches |
| A gateway whose round trip exceeds twice the median by 10 ms gives up a shard each second | Gates began to queue at 45 to 50 ms, with medians of 10 to 20 ms |
| It tries again after 20 s, doubled for each failure | Steal came in bursts of 10 to 20 s |
| The shard goes to a gateway with a reserve and spare capacity first. Otherwise at most a third of the shards move | See B1 below |
| A shard with extra weight does not move for congestion | It congests its next leader too (D1) |
| The followers that the planner would choose campaign first after a failure, 45 ms before the others | The hashed order gave one slow gateway 3 of 4 shards. Each node computes the order from its topology, so nothing is stored |

The signal is the round trip that peers already measure. The gate's queue was rejected, because it appears only once calls are late, and the store's nodes have no gate.

Two changes make a leader change cheaper:

- **A reset of a directory lease** scanned the whole cache under its mutex, and every lookup in flight caused one. In D1 up to 2,000 goroutines of one gateway waited there. It now visits only that shard's directories, once.
- **Lookups of one expired directory** share a call on each host. Every path has a top-level directory, so a second without that shard's leader queued 30,000 lookups for its successor.

## Each change by itself

| Change | Before | After | How |
|---|---|---|---|
| The reset, beside 250,000 cached directories | 15.4 ms | 0.47 µs | `BenchmarkReset`, one run each on a loaded machine |
| One shard at a time: the slowest action when a restarted gateway returns | 4.7, 4.5, 3.8, 3.9 s (A4, B2, B3, F2) | 0.6, 2.9, 8.5 s (B1, B4, F1) | In F1 the backlog of the first seconds had not ended |
| Successors: the most shards that one gateway gained in the power loss | 3, 3, 3 (A4, B2, B3) | 2, 2 (B1, B4) | Sampled every 4 s |
| Shared lookups: calls for 200 waiting callers | | Under 100 | A test. Not measured at full size |
| Giving up shards | | | No gain is shown. It doubles the number of elections |

**The whole is not proven faster.** F1 and F2 have a `stat` p99 of 3.1 and 4.0 s, on machines that were worse for F1. On the machines of B the new code had the worse p99, with more steal.

## What failed

- **The first form** (ec092dfe, B1) gave up a shard at 1.5 times the median and kept its reserve for a minute. Short bursts took shards from three gateways, so the others led 6 or 7. When one of those was congested,
  the limit on reserves kept it from giving up any, and it was marked as slow. Then the controller's own gateway was, and its successor took the cluster for quiet and dropped all reserves at once. The slowest action took 13 s.
- **Busy** was first taken from the 10 s intervals of the weights. The worst stall of B4 came before the first of them ended. It now takes 2 s.
- **Weights** were updated only after an interval without any leader change, which 160 shards never had. So the intake shard was never known as heavy.

Not built: caches that survive a leader change. A follower copies its leader's writes, and so has no list of the changed directories.
