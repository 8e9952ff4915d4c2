# Stalls of the standard run: collections, checkpoints and the scheduler

## Problem

At 0.4x and 0.5x most seconds had a `stat` p99 under 10 ms, and a few had 40 to 80 ms. The guess was that the checkpoints of all nodes coincide.

## Method

A throwaway build logged, with wall-clock times, each `stat` over 10 ms, each call and log sync over 8 ms, each timer that was 6 ms late, and each collection,
checkpoint, flush and compaction of every node. For each kind of event, the table compares its share of the time with the share of slow calls that began during it.
Runs in which the guest's CPUs waited over 40 s for their host say nothing: all of them collapsed, at 0.35x as at 0.6x.

| One run at 0.3x, `s3` profile | Share of time | Share of slow `stat` calls |
|---|---|---|
| A gateway collects garbage | 5% | 68% |
| A gateway's checkpoint | 4% | 23% |
| A gateway's compaction | 10% | 18% |
| A store node collects garbage | 2% | 7% |

So the guess was mostly wrong.

## Why a concurrent collection stopped a gateway

`GODEBUG=gctrace=1` showed cycles such as `886->886->221 MB, 886 MB goal` with 87 ms of assists in 24 ms, and no idle marking. The runtime's pacer sees a
small heap of pointers and idle processors, so it starts a cycle 2 to 8 MB below its goal. One flush batch is larger than that. Each goroutine that allocates must then
mark until the cycle ends, and that includes the poller that answers all lookups. Lowering `GOGC` after the live heap has grown has the same effect.

`governor.collectEarly` starts the cycle itself at the former goal, and moves the runtime's goal half as far again. That goal now only bounds a burst.

| 0.4x, 45 s, pinned hosts, alternating | The runtime's trigger | Early |
|---|---|---|
| Assists of the gateways, ms in a run | 2,046; 2,268 | 934; 883 |
| Slow `stat` calls that began in a gateway's collection, which takes 4 to 5% of the time | 24%; 22% | 14%; 6% |
| `stat` p99, ms | 12.8; 15.6 | 14.0; 12.6 |
| Gateways, µs per file operation | 251; 258 | 262; 261 |

A third pair had a starved host. **The p99 did not move**: at that load it is set by the first second and by queues on the hosts' cores. The CPU of all four kinds of
process was 1 to 7% higher in the early runs, also that of the mounts, which have not changed, so the cost is within the noise.

## Smaller changes, not measured alone

- Checkpoints start at random. Replicas write the same log, so they reached 128 MiB together, and all three gateways flushed in the same 200 ms.
- The generator has 512 processors, so its collection takes every core for 20 to 80 ms and delayed about 400 calls. Its heap may now grow by 2 GiB, not 512 MiB.

## What gained nothing

| 0.35x, 40 s, one run each | `stat` p99, ms | Gateways, mounts, store, generator in µs |
|---|---|---|
| Unpinned | 6.9 | 315, 380, 160, 163 |
| Unpinned, scheduler slice of 100 µs for every process | 8.4 | 301, 362, 153, 160 |
| Hosts pinned to 14 cores | 7.7 | 279, 246, 145, 111 |
| The same with that slice | 10.0 | 284, 248, 142, 114 |
| Hosts pinned to 32 cores, with that slice | 18.8 | 303, 273, 146, 118 |

## Six processors for a gateway

A compaction, a flush, a collection and a sync can each hold one of four processors. Single runs at 0.45x with hosts on 18 cores had a `stat` p99 of 103 ms with 4,
22 and 16 ms with 6, and 15 ms with 8, at 254, 248 and 256, and 265 µs of gateway CPU. The run with 4 also lost 2 s of CPU to its host in one burst, so the evidence is weak.
The minimum is now 6, which showed no cost.

## The disk stalls every 36 s, without the product

From 0.4x on, the log syncs of all six nodes took over 8 ms for about 12 s, usually from 28 s into a run. The most popular lock then cannot serve its 80 edits a second, and the
save p99 is 0.1 to 7 s. The first guesses were compactions and discards, but the bytes written did not rise, and there were under 40 discards a second.

A script without duplexfs shows the same. Three threads append 360 MiB/s in synced blocks of 1 MiB, and three sync 16 KiB every 3 ms. Syncs over 8 ms, for each 4 s:

    0 0 0 0 0 52 108 86 116 0 0 0 0 0 96 130 129 62

Rewriting the same 384 MiB held 1.2 to 2.4 GiB/s for 36 s. The guest writes dirty pages back only after 600 s, so this is probably the writeback of the VM's host.
At 0.45x the store writes 275 MiB/s, which is three copies of each body at the largest permitted divisor, and the gateways 50 to 150 MiB/s. The store cannot avoid its bytes. [disk-queue.md](disk-queue.md)
has the later measurements and the remedy.
**On this machine's one virtual disk, the limit on saves was missed in 7 of 9 standard runs at 0.35x and 0.4x, each time in bursts of seconds.** Those runs
had no instrumentation, so the disk as their cause is inferred from the pattern. Separate disks would show it.

## What remains

The first 0.6 s of a run have 500 to 1,200 slow calls, up to a third of what the p99 of 45 s allows. No host has a lease then.
