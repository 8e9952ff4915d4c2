# Runs on separate machines

Virtual machines with a round trip of at least 2 ms, connected by tunnels that use their own cores. Each result is one run.

## What passed

| Commit | Run | Result |
|---|---|---|
| `97bf50b` | The deployment guide from the `.deb`, under `verify --seed 6001` for 200 s: 3 to 7 gateways, one killed and replaced, then down to 5. The machines had no systemd, so the unit's command was run directly as its user. | 97,547 operations, 30,206 writes, no violation, no failed operation, longest save 1.25 s |
| `e30f21f` | `verify --seed 3001` for 170 s on 5 gateways and 3 store nodes. Power loss of one gateway, of all gateways twice and of all store nodes. Partitions: majority from minority, one-way, gateways from bucket, host from gateways. | 69,790 operations, 20,380 writes, no violation, converged in 26 s |
| `2fbc294` | Both 3-million-file renames, each with a gateway killed | See `docs/performance.md`. Gateways peaked at 1.0 to 1.4 GiB. |

On one busy machine, at `9564699`, `bench rename --rename-again --kill-gateway` took 15, 122 and 57 ms for its three renames and
converged in 252 s, with 277,223 writes checked.

## The claims workload at 1x

At `e5c8160`, with 10 gateways and 8 store nodes, there was no violation, but 11,610 operations failed, and the logged ones were edits
that did not start within 30 s. `stat` had p50 11 ms and p99 124 ms. The store then kept bodies in its log and fell behind on new keys;
it was redesigned (`store-cpu.md`). Decoding lock waiters took 10% of a gateway's CPU (`namespace.md`).

At `44f5230`, with both fixed and gateways 48 to 68% busy, edits still queued. With Zipf 1.1 the most popular document gets about 190
locked edits a second, which leaves 5 ms for each. A grant, a save and an unlock need about four round trips, so at 2 ms no tuning
reaches that. Options not yet built: grant the lock before the unlock has committed, or let a host hand it to its own next waiter.

## The bad feed at 15,000 PUT/s

**Lost events did not heal** (`39d4c9a`). The final comparison looks up millions of names. The queue of delayed checks held 500,000,
was served by 64 workers and silently dropped the rest, and files were still stale 60 s after they were opened. The store's disks also
filled near the end of that run. The queue is now short, starts early when it is long, and makes a lookup check the bucket itself when
it is full.

At `d427389` the 10 minutes and the first 6 minutes of the final comparison logged nothing. The machines were released before the
comparison ended. It reads every new object, and needs more time or more hosts.

**After a 5-minute outage the backlog did not drain** (`d427389`). Four minutes after the load ended the feed was 708 s behind, with only
2 keys in progress. Four sampled saves of one document took over 60 s to reach the bucket. A goroutine dump showed an audit, and the logs
showed event batches failing with "the work is still in progress". The inferred cause: a popular key has hundreds of old events, the
audit sent one HEAD for each in sequence, every batch that held such an event timed out, and its redelivery began the audit again.

The HEADs are now concurrent and cached, and a due export no longer queues behind imports. This is **not confirmed**. An attempt to
reproduce it on one overloaded machine was inconclusive. It recurred; [popular-keys-stalled-the-feed.md](../bugs/popular-keys-stalled-the-feed.md) has the cause.

Edits of the most popular document also queued during the outage, at a file load of 0.1, on both versions. That is not diagnosed.

## Soak

A run at load 0.1 with one kill or pause a minute (`e30f21f`) was stopped after 13 minutes, because its generator used a single store
node whose disk would have filled. It logged no violation. A gateway levelled off near 1,290 MiB and a mount near 99 MiB. A gateway's
goroutines rose from about 500 to between 1,200 and 1,900 after faults, and did not fall again. The hour at peak load has not been run.

## Notes for the next runs

- A store node writes bodies to a shard that it leads, so clients must be spread over all store nodes.
- Ten minutes at 15,000 PUT/s need about 300 GB in the store.
- A store node has about 23 GB free. Give the store `--replicas 3`: with the default of 5, 14 nodes filled after 6 minutes at 15,000 PUT/s, which spoiled a bad-feed run.
- The final comparison causes checks for lost events 40 s later. A run that follows at once pays for them: the one at 0.5x below sent 68,000 listings instead of about 3,000.

## The claims workload during the work on round trips

1x on 4 independent sets, 10 gateways with 5 replicas, one run each on new machines. The store had 5 replicas, and 3 in the last row.

| Commit | Floor p50 / p99, ms | `stat` p50 / p99, ms | Gateway cores | Failed operations |
|---|---|---|---|---|
| `a3c6ab3`: pages, early grants | 5.6 / 35 | 22 / 7,800 | 35 | 9 |
| `b147d36`: faster failover | 6.6 / 26 | 15 / 137 | 38 | 0 |
| `bbc92b9`: followers copy writes, batched sync | about 7 / 55 | about 40 / 25,000 | 37 | over 3,700 |
| `31b7413`: point lookups, batched apply | 4.0 / 25 | 9.1 / 137 | 28 | 0 |

The first and third runs collapsed within 6 s. In the third, one gateway lost a third of its CPU to its hypervisor, and two effects kept its backlog growing:

- The applier took the state's write lock for each entry, and each time waited until all blocked readers had been scheduled. It now applies up to 256 KiB at once.
- A query waits for commands that are older than 500 ms. It woke once for each of them, which was 14% of one gateway's CPU. It now waits for the newest.

The last run did not collapse, but it had no such machine and other changes too, so the gain of these two is not known.

**What stops 1x.** Every packet costs CPU in the tunnels, so the floor rises with the load, and its p99 alone is above the 10 ms limit from 0.5x. In the last
run edits queued, although each of the four hot locks needs only 48 cycles a second; every other kind of action kept up. Not tried: fewer packets per commit (a gateway sends
about 9,000 Raft frames a second), and a run long enough for each host to have seen all 160 directories above the claims.

The final comparison took 46 s after 40 s of load, and 397 s after 6 minutes on hosts of 2 cores. It is still longer than its load.

## The checker under real faults, again

`verify --cluster --seed 27001` for 130 s at `b523906`, on 5 gateways and 3 store nodes: power loss of one gateway, of all five, and of a store node;
partitions of a minority, of the gateways from the bucket, one-way, and of the host. 106,043 operations and 33,525 writes had no violation.

## 1x and 4x after the work on CPU

`docs/performance.md` has the runs of `c07ada0`. Two earlier ones used 10 gateways with 5 replicas, 12 store nodes and 12 hosts, at 1x on 4 sets:

| Commit | Floor p50 / p99, ms | `stat` | Save | Result |
|---|---|---|---|---|
| `219fc3e`, 50 s | 4.0 / 20 | 8.0 / 69 | 15 / 72 | No failed operation. Edit p99 1.9 s. 30 gateway cores. $2,470 a day without SQS. |
| `f27e6cc`, 170 s with six faults | 6.0 / 50 | 35 / 24,000 | 34 / 29,000 | Edits queued before the first fault, and 20,039 timed out. No violation. |

**The lock bounds 1x, also on independent sets.** Each set's most popular document needs 48 cycles a second, which is 21 ms each. A cycle is two loaded round
trips and a sync, estimated at 15 to 21 ms ([lock-handover.md](lock-handover.md)). Short runs therefore pass or fail with the machines, and the long one failed.
14 gateways and 16 hosts did not lower the floor. Each of 10 gateways moved about 20,000 packets and 45 MB a second each way, for which its tunnel used 1.5 to 1.9 cores.

**4x.** With 16 sets the floor was 7.4 ms and edits fell behind at once. 64 sets, which the benchmark does not allow, were meant to show the next limit. After about 50 s, one of the
40 gateways had spent 13 times more time in saves than the next, and had nearly all the admission waits. It also had the most imports, so it probably led the
intake directory; another had an export lag of 24 s. No machine was under 18% idle. The run was ended before its report. It needs a directory that spans shards.

**Runs in sequence disturb each other.** The final comparison uses every new name, and the checks for lost events follow up to 40 s later. At 0.25x they
took the gateways to 20 to 23 cores, and `stat` p99 was 81 to 115 ms, against 17 ms in a first run of `31b7413`. The higher concurrency of those
checks ([stale-feed.md](stale-feed.md)) may have added to that; the two causes were not separated. Leave 60 s between runs.

**Renames.** The tree used 0.99 ms of gateway CPU and 0.82 ms of store CPU per file. The flat directory moved 14,400 files/s, no more than on one machine and below the
estimate in [directory-move.md](directory-move.md), so sending its copies through other gateways has shown no gain of its own.
