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

A gateway that stopped for 400 ms in every 800 was named and led nothing after 4.5 and 9.2 s (3 idle gateways, loaded machine). Delay with packet loss was not run.

At peak load a machine that lost a third of its CPU to its hypervisor was marked and cleared every 6 to 12 s. Each relapse now quadruples the recovery delay.
At most a fifth of the nodes are marked, so that overload cannot move from node to node.

Chunk reads ask a second node after 30 ms. Bucket reads are repeated after 200 ms, at most 50 times a second. Their gain was not measured.

## All gateways restart
Until its first canary arrives, a gateway checks every lookup against the bucket, and that canary queues behind the backlog of the outage.
This is the inferred cause of the 15 to 24 s stall at peak load; it was not reproduced. The oldest event of 128 keys now replaces the canary if it is less than 30 s old.
A silent connection closes after 4 s instead of 8 s, and a dial restarts after 2 s instead of following TCP's backoff.

With `--fault outage` at load 0.03 on a loaded machine, the slowest action took 5.0, 5.3 and 6.0 s, the 3 s of the outage included.

## What remains
The export lag of single saves reached 14 s after a pause and 31 s after an outage. The likely cause is that a new leader waits out a bucket write whose outcome it does not know.
