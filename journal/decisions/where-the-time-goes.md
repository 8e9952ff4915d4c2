# Where the time goes at full size

## Questions

One 32-core machine holds 0.3x, so only separate machines can answer these:

1. At 1x on 400 mounts and 10 gateways, what do the slowest 1% of the actions wait for?
2. What does each change gain there by itself, and does the cluster recover from a power loss and a partition?
3. Where is the knee between 1x and 4x, and is every save whole beyond it?
4. Does 4x hold after the three changes that followed its collapse, and are the files that the first comparison could not read whole?
5. Does a leader change of the root's shard still cause a herd of calls from 400 mounts and 10 importers?

The smallest cluster for the first two and the fifth has 10 gateways of 8 cores, 10 store nodes of 8 and 20 hosts of 6. The fourth needs four times that, because two of the three causes grow with the number of shards and gateways.

## Method

`bench claims --pin-hosts=false` from one generator on each host, with 400 mounts, 5 replicas and the `s3` profile. 2x and 4x have twice and four times the machines and documents.
A sampler on each machine read `/proc/stat` every second. On gateways it also read the metrics every 2 s, and the stacks of all goroutines every 4 to 30 s.
The machines are virtual, and their traffic passes through tunnels that use 0.4 to 0.8 cores of each. **Single machines lost up to 70% of their CPU to the hypervisor ("steal"), in bursts of 10 to 20 s.**
That differed more between runs than the versions do, so each row has its floor and its worst steal. Every row is one run. Rows with one letter shared their machines.

**The limit.** The load is open, so the least time of a run is its schedule, and that of an action is its round trips. A bare TCP round trip was probed during each run. A `stat` needs one, and a second in a directory
that its host has not used. A run of one or two minutes has 1.6 lookups for each action. A save needs two and a sync of 1 ms. A read that misses the caches needs two and a GET, which took 33 to 57 ms.

## All runs

The faults are a gateway's power loss for 10 s, at about 20 s, and the partition of another for 30 s, at about 60 s. Latencies are p50; p99 in ms. Only D1 and G1 had violations. In H the leader of the root's shard is killed for 10 s at 30 s, and paused for 10 s at 80 s.

| Run | Code | Load, sets, length | Steal of the worst gateway; host | Floor | `stat` | Save | Slowest action, s | Failed |
|---|---|---|---|---|---|---|---|---|
| A1 | c57fb860 at version 5 | 1x, 32, 60 s | 22; 34% | 3.8; 32 | 10; 1,868 | 19; 154 | 5.9 | 0 |
| A2 | The same, with the gate's variant below | 1x, 32, 60 s | 18; 36% | 3.6; 27 | 7.6; 99 | 17; 84 | 1.2 | 0 |
| A3 | As A2 | 1x, 4, 60 s | 22; 35% | 2.8; 23 | 6.5; 77 | 13; 1,810 | 28 | 0 |
| A4 | c57fb860; 18 of 20 generators were read | 1x, 32, 150 s, faults | 15; 28% | 3.1; 26 | 9.0; 297 | 17; 153 | 4.8 | 0 |
| B1 | ec092dfe: the first form of reserves | 1x, 32, 130 s, faults | 17; 36% | 3.4; 35 | 10; 4,850 | 17; 293 | 13 | 0 |
| B2 | c57fb860 | the same | 18; 21% | 2.6; 24 | 7.0; 177 | 13; 113 | 4.5 | 0 |
| B3 | ec092dfe without reserves and successors | the same | 21; 17% | 3.0; 28 | 7.6; 131 | 15; 99 | 3.8 | 0 |
| B4 | The second form, and shared lookups | the same | 38; 16% | 3.9; 41 | 10; 492 | 20; 173 | 8.2 | 0 |
| B5 | As B4 | 1x, 4, 60 s | 62; 49% | 3.5; 39 | 7.7; 204 | 16; 5,374 | 20 | 0 |
| C1 | 45be9523 | 2x, 64, 90 s | 42; 37% | 4.2; 46 | 9.6; 963 | 20; 220 | 12 | 0 |
| D1 | 6602f1b7 | 4x, 128, 120 s | 49; 50% | 7.6; 68 | 87; 38,011 | 158; 30,278 | 176 | 4,736,101 |
| E1 | 1792f415, with a trace of locks | 1x, 4, 60 s | 50; 69% | 6.8; 71 | 15; 23,724 | 29; 28,967 | 55 | 3,355 |
| E2 | 1792f415 | 1x, 32, 130 s, faults | 35; 70% | 7.3; 81 | 18; 30,147 | 35; 2,753 | 35 | 29,196 |
| F1 | 29a6baf0; E with its two worst hosts replaced | the same | 42; 50% | 10; 68 | 27; 3,064 | 52; 465 | 16 | 0 |
| F2 | c57fb860 | the same | 29; 58% | 6.5; 63 | 21; 4,047 | 33; 586 | 18 | 0 |
| G1 | 0d16a283 | 4x, 128, 120 s | 61; 70% | | | | | Not counted |
| H1 | 5b7c9404 | 1x, 32, 120 s, faults | 40; 53% | 7.6; 48 | 18; 330 | 36; 207 | 6.3 | 0 |
| H2 | 0d16a283 | the same | 30; 47% | 6.8; 39 | 16; 1,057 | 31; 205 | 7.2 | 0 |

In E1 and E2 the host with 70% steal could not make its own calls. A run of c57fb860 that began on those machines was abandoned.

## Before and after

Half, 90% and the last of the hosts finished each phase after these seconds:

| Phase | Limit | Before (B2) | Before (F2) | After (F1) |
|---|---|---|---|---|
| Preparation | Not counted | 8.9, 9.1, 9.1 | 11.7, 12.0, 12.1 | 17.3, 17.4, 17.7 |
| Load | 130 | 130.1, 130.1, 130.1 | 131.6, 131.7, 131.7 | 130.4, 130.5, 130.5 |
| Final comparison of 2 million items | Not counted | 52, 52, 54 | 57, 61, 68 | 60, 62, 70 |

The slowest action, in seconds, by its start:

| Part of the load | Aim | B2 | B4 | F2 | F1 |
|---|---|---|---|---|---|
| The first 10 s | 1 | 3.3 | 8.1 | 6.9 | 10.1 |
| The power loss | 3 | 1.0 | 1.5 | 3.0 | 8.4 |
| That gateway's return | 3 | 4.5 | 2.9 | 3.9 | 8.5 |
| The partition | 3 | 2.2 | 1.7 | 9.5 | 3.6 |
| The 30 s after it | 3 | 0.9 | 3.2 | 18.1 | 15.7 |

The median gateway computed for 45% of the time in B2 and 54% in F1, of which its tunnel had 8 or 9 points. It lost 9 and 15% to steal, and was otherwise idle. Its log writer was in a sync for about 70% of the time.
Hosts and store nodes computed for 30 to 45%. **So the machines mostly wait.** This is the time that a call spent inside a gateway in A2, in ms, from histograms whose bounds double:

| Call | Per second | Half below | 99% below | Mean | It waits for |
|---|---|---|---|---|---|
| Lookup, page | 50,800 | 0.1 | 6.4 | 0.2 | The end of another host's read lease, or the bucket for a key's first use |
| Lookup for an open | 5,300 | 0.1 | 102 | 15 | A HEAD for a writer, a GET for a reader |
| Read | 3,200 | 0.1 | 205 | 19 | A GET |
| Save, lock | 6,200 | 13 | 51 | 13 | The commit, with up to 4 ms of pacing. A tenth of the waiters await a read lease. |
| Rename | 1,200 | 26 | 205 | 35 | Half a HEAD, half commits |
| Wait for a lock | 90 | 13 | 410 | 28 | The holder |
| Admission, before all of these | | 0 | 0 | under 0.01 | |

The workload renames no directory, so no call waits for a recall. A typical `stat` is thus 97% network and FUSE. In A2 its p99 of 99 ms is 3.7 times that of one round trip, and twice that of two.
A save's p99 of 84 ms is 1.7 times that of two. A read's is 182 ms, where a GET's alone is 163.

**Why the last ones were last.**

- **A slow gateway that gets all its shards at once.** In A1 two gateways needed twice the CPU for a call. Each was marked as slow, led nothing, looked healthy, got 4 shards back in one step, and queued calls for 5 s.
  Those two had 98% of all admission waits. The failover in A4 gave one of them 3 of the 4 shards.
- **A restarted gateway** led shards 2 s before it had probed the bucket, and admitted no change until then (B2, B3). In a busy cluster it now waits. In a quiet one it still does not.
- **A slow host.** After a stall of 2 to 4 s, a host with 36% steal needed 22 s for its backlog (B1). One host has 5% of the actions, so it alone sets the p99.
- **A leader change** cost far more than its election: see [leaders-by-capacity.md](leaders-by-capacity.md).

**A wrong guess** was that steal makes the gate's probe late without a queue, so that the gate throttles an idle gateway. The variant of A2 ignored late probes without runnable goroutines. A counter showed that 3 of 130
late probes in A1 were such, so it was dropped. A2 is better than A1 because no slow gateway relapsed in it.

**The new check of a created name** costs more than the changes above gain at the median. A whole create took 213 ms in F1 and 101 in F2, where a HEAD took 54 ms. e618bb43 has since overlapped more of it, and was not measured here.

## With one request for each popular name

H1 has [the fix of the herd](../bugs/herd-on-the-root-shard.md) and H2 does not. They ran in this order on the same machines, once each. Half, 90% and the last of the hosts finished each phase after these seconds:

| Phase | Limit | Before (H2) | After (H1) |
|---|---|---|---|
| Preparation | Not counted | 11.3, 11.4, 11.4 | 12.1, 12.3, 12.3 |
| Load | 120 | 120.2, 120.2, 120.3 | 120.4, 120.5, 120.6 |
| Final comparison of 1.9 million items | Not counted | 53, 54, 55 | 48, 50, 54 |

| The slowest action, in seconds, by its start | Aim | Before (H2) | After (H1) |
|---|---|---|---|
| The first 10 s | 1 | 2.3 | 5.3 |
| The kill, and the 10 s until the restart | 3 | 7.2 | 3.3 |
| The 10 s after the restart | 3 | 3.5 | 3.1 |
| The pause | 3 | 2.8 | 2.1 |
| The 30 s after it | 3 | 2.6 | 6.3 |

After the kill, hosts' calls waited for admission for 2,411 s a second before the fix and 20 after it. That is the only clear gain. The first seconds and the return of the paused gateway were worse, with 570 and 466 s of such waits a second, and were not traced.
The median gateway computed for 49 to 63% of the time in both runs, and lost 2 to 11% to steal. The log writers were in a sync for 40 to 60% of it. Hosts computed for about 45% and store nodes for 40%.

## Four sets

Each of the 4 most popular documents gets 52 locked edits a second, which leaves 19 ms for a cycle. One of them queued in A3, and all in B5. The slowest completed 43 to 49 a second. The trace of E1, as means on its 12 hosts with the fastest cycles:

| From the grant to the save | The save | Until the unlock | To the next host |
|---|---|---|---|
| 3.5 to 7.1 ms | 14 to 17 ms | 0.5 to 1.7 ms | Half a round trip, 5.4 ms |

A queue depends on the mean round trip, which was 10.8 ms there. The design's floor of two is 21.6 ms, so that network forbids 4 sets. In A3 and B5 two took 8.5 and 11.9 ms, which does not: the rest is FUSE requests and wake-ups under steal.
The lock also visits every host in turn. On the worst one it stayed for 570 ms. Three quarters of the contended unlocks passed the lock directly.

## Outages

One run of 29a6baf0 at 0.7x for 280 s on the machines of F, without Amazon's request limits, because the workload has one prefix:

| Fault | No call finished for | The offered rate was served | The backlog of the hosts was gone |
|---|---|---|---|
| A gateway pauses for 15 s | No interval of 3 s | Throughout; the slowest action took 4.9 s | |
| All gateways lose power for 3 s | 9 s | 15 s after the fault began | After 45 s |
| The gateways lose the bucket for 60 s | 33 s, once the feed was stale | From 45 s after its end, and nine tenths of it in the 35 s before | Not within 100 s: `stat` p99 was 8 s and falling |

685,911 actions failed, and the logged failures were all from the last fault. 15 sampled saves from its first second reached the bucket after more than 60 s, which the benchmark reports as violations of P3. The final comparison of 2.9 million items found no difference.

## Scale-out

**2x holds** on 20 gateways: 118,063 operations a second, at 367 µs of gateway CPU for each, against 330 to 396 at 1x on comparable machines.

**4x does not.** 40 gateways served 200,000 to 254,000 operations a second for 46 s, and then a half to a tenth of that. Edits queued from the start, behind holders on starved hosts. The metrics and stacks suggest that three things then fed each other:

- The intake shard congested the gateway that led it, which gave it up and took it back. The cluster had 3 elections a second.
- Each leader change made every gateway scan its whole directory cache, once for each lookup in flight.
- The events of that one shard were late, and that made lookups on all shards check the bucket. HEADs rose to 130,000 a second and listings to 70,000, and the store's latency doubled.

All three were changed afterwards (2e23b193, eda8a3a6). The final comparison of D1 covered 7.7 million items. It reported 21 violations on one host, and the 10 that it logged are `EIO` from opens in the intake directory,
whose shard the comparison itself overloaded. The content of those files is unknown. Nothing else was wrong or missing.

**G1, with those changes, collapsed within 10 s,** for a fourth cause: [a herd on the root's shard](../bugs/herd-on-the-root-shard.md). **4x has not run since that fix.** Exports and imports were 95 s late after 100 s, and the rest followed as in D1.
The final comparison had not ended when the run was stopped after 400 s, so G1 has no latencies or totals, and **it does not show that every save is whole**. The hosts logged their first violations only:

| Logged | Count |
|---|---|
| `EIO` from an open or a listing, 716 of them in the intake directory, whose shard the comparison overloads | 745 |
| A save that the bucket lacked after 60 s | 11 |
| A directory with one more name in the bucket than on the mount, 4 minutes after the load | 1 |

None was a mixed or older read. A second read of files that had given `EIO` returned 19 of them within 2.3 s on five hosts, and timed out on the other three. Their bytes were not compared.

## What stands in the way

- **1 s without a fault, and 3 s with one:** A2 came closest, with 1.2 s, and single faults in B were within 3 s. Gateways and hosts stall for that long under steal, and a host's backlog then outlasts the stall. The floor's own maximum was 0.1 to 2.3 s in runs without a fault.
- **A gain in the p99** is not shown. H1 and H2 are one pair, and steal alone moves the p99 as much. It needs dedicated cores, or many more runs.
- **4x:** one shard has the intake directory, and striping it was not built.
