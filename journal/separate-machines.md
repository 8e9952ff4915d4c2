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
reproduce it on one overloaded machine was inconclusive. If it recurs, acknowledge each event by itself instead of each batch of ten.

Edits of the most popular document also queued during the outage, at a file load of 0.1, on both versions. That is not diagnosed.

## Soak

A run at load 0.1 with one kill or pause a minute (`e30f21f`) was stopped after 13 minutes, because its generator used a single store
node whose disk would have filled. It logged no violation. A gateway levelled off near 1,290 MiB and a mount near 99 MiB. A gateway's
goroutines rose from about 500 to between 1,200 and 1,900 after faults, and did not fall again. The hour at peak load has not been run.

## Notes for the next runs

- A store node writes bodies to a shard that it leads, so clients must be spread over all store nodes.
- Ten minutes at 15,000 PUT/s need about 300 GB in the store.
