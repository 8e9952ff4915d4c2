# The peak on separate machines, with cluster version 4

## Questions

One 32-core machine holds 0.3x. Its disk takes neither the 380 GB that ten minutes at 1x leave in the store, nor the syncs of six replicas at that rate
([early-collections.md](early-collections.md)), and 4x needs over 150 cores. So only more machines can answer these:

1. Does 1x hold for 10 minutes on 400 mounts with the `s3` profile, through a gateway's power loss and a partition?
2. Does 4x hold for 2 minutes, with the gateways' CPU per operation within 25% of that at 1x?

The smallest cluster for the first has about 20 store nodes, because each has 23 GB of free disk. [separate-machines.md](separate-machines.md) has the earlier attempts, which failed.

After the third long run, one more: does the overload that followed the partition remain with 14 gateways and a third more cores for the store?

## Runs at 1x

Each row is one run with 400 mounts, 5 replicas, 22 store nodes with 3 replicas and the `s3` profile. Gateways had 8 cores, store nodes 3 (4 in the last row), and hosts 5 or 6.
The 10-minute runs had a power loss of one gateway for 10 s at about 200 s, and a partition of another for 30 s at about 400 s. Latencies are p50; p99 in ms.

| Commit | Gateways, hosts | Sets, length | Floor | `stat` | Save | Failed operations | Violations | Gateways, µs | Dollars a day |
|---|---|---|---|---|---|---|---|---|---|
| `36d97cb7` | 10, 10 | 4, 60 s | 6.6; 121 | 22; 30,540 | 103; 30,147 | 91,075 | 0 | 473 | 2,997 |
| `36d97cb7` | 10, 20 | 4, 40 s | 7.3; 64 | 21; 2,327 | 34; 22,544 | 26 | 0 | 536 | 3,906 |
| `36d97cb7` | 10, 20 | 16, 10 min | | | | many; stopped without a report | 56 of P3 | | |
| `972ee6a1` | 10, 20 | 16, 10 min | 7.9; 50 | 19; 2,277 | 39; 4,817 | 689 | 0 | 452 | 5,021 |
| `6df04447` | 10, 20 | 32, 10 min | 7.4; 60 | 22; 30,933 | 40; 30,147 | 1,626,690 | 0 | 551 | 6,355 |
| `7b010977` | 14, 20 | 32, 10 min | 3.2; 38 | 7.6; 3,785 | 15; 222 | 0 | 0 | 457 | 5,271 |

- **Rows 1 and 2.** Single machines lost up to 60% of their CPU to the hypervisor. In the first, three of the ten hosts fell behind. In both the hot locks queued: on 4 sets, the
  fewest that the benchmark's rules give at 1x, a cycle may take 21 ms, and three bare round trips took that long. So the later runs use more and smaller sets than those rules allow.
- **Row 3** found a real bug that no run of 60 s had shown: [popular keys stalled the feed](../bugs/popular-keys-stalled-the-feed.md). Opens of those keys failed for minutes.
- **Row 4** has its fix. Only edits of the most popular documents failed.
- **Row 5** kept the full rate for 7 minutes, through the power loss. After the partition, it fell to a third and stayed there until the load ended; the cluster was healthy 60 s later.
  Gateways and store nodes were about 70 and 80% busy with their tunnels, and several gateways were marked as slow in turn, so the others led their shards. The feed went stale, and the profiles then show
  lookups that check the bucket. That suggests an overload that sustains itself. It was not reproduced or fixed.
- **Row 6** has more capacity, newer code and machines with half the round trip, so it does not say which of them helped. Its 8.3 million final checks passed. The slowest action took 14 s, in
  the first seconds; around the two faults it took 6 and 10 s. Two later peaks of 8 and 13 s had no fault. Their cause was not traced.

**Answer 1:** the load is held on 32 sets with 14 gateways, in one run. It is not held on the 4 sets of the rules, and no run was within the latency limits. The floor's p99 alone is above them.

**The bill** was computed as $3,050 a day, and measured on one machine as [$3,025](gateway-peak.md). Here it was $5,271: 3.7 million listings of versions cost $2,700, and writes $1,580.
Smaller sets spread the lookups and saves over more documents, so fewer share a check or an export. How much of the difference that explains was not measured.

**Wrong guesses.** That twice the hosts would lower the floor: it rose. That 32 sets would remove the last failures of row 4 by themselves.

## The run at 4x

One run of `c3c4ae0e` for 2 minutes: 56 gateways, 80 store nodes, 400 mounts on 50 hosts, and 4 million documents in 128 sets. **Answer 2: no.**

All 50 generators had actions over 30 s late within 40 s. The sampled lags reached 395 s for imports and 77 s for exports. The machines were released 5 minutes after the load, before any
generator had finished its final comparison, so there is no rate, latency or CPU per operation. The logs have 131 saves that were not in the bucket after 60 s, and 187 calls of the
comparison that failed with `EIO`. All but one were in the intake directory. Whether those files were whole in the end is unknown.

The median gateway lost 16% of its CPU to the hypervisor and the worst 48%, and `status` named slow gateways before the load began. But the median gateway was also 39% idle, and
the intake directory, which then takes 4,200 PUTs a second and a share of the creates on one shard, had most of the events that were delivered again. Striping it over shards is the next thing to try.
