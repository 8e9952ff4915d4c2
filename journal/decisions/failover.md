# Failed and slow gateways

## Problem
On separate machines the slowest action took 1.9 to 3.4 s when a gateway failed, although an election took about 1.1 s. By reading, each connection that
an action used had its own ping timeout of 1.2 s, or a dial timeout of 1 s. A gateway that was merely slow kept its shards.

## Failure detection
| Option | Outcome |
|---|---|
| A promise of 600 ms instead of 900 | Built. Less would need twice the idle frames, because an echo can be 400 ms old. |
| Campaign when the promise ends, 15 ms apart in a fixed order, instead of at the next tick plus up to 150 ms | Built |
| Wait longer on a node whose own ticks are late, or whose leader's frames have resumed | Built. The one gateway that was checked won no extra election in three runs on an overloaded machine. |
| A shorter ping timeout | Rejected: on a busy machine it repeats calls that are only slow. |
| After 0.3 s of silence, ask the followers, and give up once they name a successor | Built. It errs no more often than elections do. Its first version crashed a gateway that asked itself while starting. |
| An SQS visibility timeout of 2 s instead of 10 s; an isolated or slow gateway stops polling | Built. A fixed 2 s would redeliver every event once imports are slow, so the timeout returns to 10 s after a slow batch. |

A quiet 32-core machine, three alternating runs of
`bench failover --fault pause --gateways 10 --hosts 48 --sparse --load 0.1 --duration 9s --round-trip 2700us --store-profile s3`.
The later commit also has unrelated speed work, and the changes were not timed apart.

| | Before `3dde783` | `789e1f9` |
|---|---|---|
| Slowest action, ms | 1,270, 1,303, 1,532 | 745, 758, 831 |
| Worst import lag of about 170 sampled PUTs, with 2 s of injected delay, s | 7.9 to 8.0 (the pause lasted 6 s) | 2.3 to 2.6 |

No sample was among the events that the paused gateway held. Those wait 2 s longer.

## Slow gateways
Raft frames carry an echo from which each node computes the round trip to each peer's loop, pauses included. The controller takes the median over a node's
peers. Probes by the controller alone were rejected, because it can be the slow node itself.

A gateway that stopped for 400 ms in every 800 was named and led nothing after 4.5 and 9.2 s (3 idle gateways, loaded machine).
With `--fault delay` (10 gateways, 0.05x, loaded machine, one run) it was named after 4 s, and after 7 s under 1% of the `stat` calls and saves were slow. The slowest action,
1.8 s, fell before it was named, which probably explains the 2.3 s on separate machines. There a tenth of the saves stayed slow afterwards. That was not reproduced.

At peak load a machine that lost a third of its CPU to its hypervisor was marked and cleared every 6 to 12 s. Each relapse now quadruples the recovery delay.
At most a fifth of the nodes are marked, so that overload cannot move from node to node.

Chunk reads ask a second node after 30 ms. Bucket reads are repeated after 200 ms, at most 50 times a second. Their gain was not measured.

## All gateways restart
Until its first canary arrives, a gateway checks every lookup against the bucket, and that canary queues behind the backlog of the outage.
This is the inferred cause of the 15 to 24 s stall at peak load; it was not reproduced. The oldest event of 128 keys now replaces the canary if it is less than 30 s old.
A silent connection closes after 4 s instead of 8 s, and a dial restarts after 2 s instead of following TCP's backoff.

With `--fault outage` at load 0.03 on a loaded machine, the slowest action took 5.0, 5.3 and 6.0 s, the 3 s of the outage included.

On a quiet machine, `--fault outage --hosts 200 --load 0.3 --document-sets 2 --store-profile s3` at `35e87cc` gave 8.7 and 29 s, so the target of 8 s is missed.
The probable cause of the second: a listing that checks the bucket imported each absent key, and so waited 25 s for a delete of the previous leader.
`TestListingDoesNotWaitForDeleteWithUnknownOutcome` reproduces that. It is fixed, and the benchmark was not repeated.
At 1x on separate machines (`f27e6cc`, 80 to 90% busy before the fault) nothing finished for 8 s, and under 30% of the load for 12 s more. That is not diagnosed.
Every replica runs up to 20 s of commands again, and all caches are cold. More frequent checkpoints were not tried.

## Saves of 5 s with 7 and 9 gateways
The checker kills any minority of the gateways. In those two seeds that was 3 of the 5 replicas of some shards, for 3.0 and 4.2 s, and the longest saves took 4.7 and 5.1 s.
No timing can serve a shard without its majority. With 9 gateways and `--replicas 9`, three kills of 4 gave a longest save of 1.7 s (one seed, loaded machine).
The kill of one gateway of 7, and of 9, gave a slowest action of 0.78 s (`bench failover --hosts 48 --load 0.05 --round-trip 2700us`, one run each, loaded machine).

## Where the shards of a failed gateway go
The order of candidates came from the shard id modulo the replica count. With 5, 10 or 20 gateways that is equal for all shards of one node, so one follower won them all, and
the planner moved most of them again 3 s later. The order is now hashed, and the planner keeps an elected leader. Both were found by reading, and their gain was not measured.

## Export lag of 25 to 32 s
A key whose write was in flight waits 25 s for its outcome, and each further leader change loses a few seconds of that wait. Repeating the write at once was rejected: if a client then
deletes the key or restores its old bytes, the delayed original passes its condition, and object readers go back in time. Imports of such a key wait too.
