# Placement, routing and leader hand-off

## One topology, pushed by a controller

Membership, placement and revocations are one versioned record on the system shard. Its leader polls each node once a second, sends
the record if the node's copy is old, and reads back the voters of the shards that the node leads. Each leader then moves its own shard towards the target.

Gossip and node-initiated heartbeats were considered, and not built. Polling costs one call per node per second and delivers a change, such as a revocation, at once.
The controller is not on the path of any request: routers follow `NotLeader` hints, and fetch the record only when those fail.

## The planner

It is a pure function, so tests run it to a fixed point. They rejected two parts of the first version:

| First version | Fault | Now |
|---|---|---|
| Shard *i* starts on nodes *i* to *i*+4 | 257 shards on 100 nodes needed 110 replica moves right after founding | The last, partial round is spread evenly: no moves |
| A shard's leadership goes to its least busy voter | Stopped at 3 to 5 leaders per node (12 nodes, 3 zones) | Breadth-first search for a chain of transfers: 4 each |

Growing from 1 to 20 nodes copies exactly the new node's share at each step. With zones, replica moves are single steps, and counts have been seen to differ by 2.

Leaders were first balanced by count, and one run at the peak collapsed on the machine that led the intake directory. A shard now has a weight: its reads and
written keys over 10 s, as a multiple of the average shard's. CPU time was rejected as the measure, because it depends on the leader's machine and so changes with each transfer.
Shards of weight 1 move first, so a hot shard keeps its caches. Only the planner's tests cover this; its gain has not been measured.

## Hand-off at shutdown

24 writers call `fsync` every 30 ms in 24 directories while one of 3 gateways gets a signal. Three runs, data on tmpfs.

| Signal | Slowest save |
|---|---|
| none | 9-19 ms |
| SIGTERM (hand-off) | 13-19 ms |
| SIGKILL | 1,037-1,199 ms |
| SIGSTOP | 1,156-1,172 ms |

## Removing a dead node

`node remove` drains even a dead node before it locks it out. If a shard has no quorum without that node, the command waits,
and the node can still come back. Locking it out first would have turned an outage into a loss.

## Idle cost

100 gateways and 400 mounts first used 1.69 + 0.17 cores while idle. A trace showed that nearly every wake-up was a Raft heartbeat, with a second
goroutine to write it. With `Stream.TryWrite`, which sends from the Raft loop, `bench idle` measured 1.27 + 0.10 cores. Each is one 20 s run, and other
changes landed between them. Consecutive placement keeps each node to 8 Raft peers; a cluster that grew node by node, or that has zones, has more.

## A shard that stayed without a leader

`TestCrashesDuringRebalancingLoseNothing` once hung in `node remove`. One shard's leader had been killed just after it removed a member, and that member deleted
its replica 2 s later. The explanation that fits the logs: the member did not know of its removal, won the election, and was then told to delete its replica. Its followers
kept their promise not to vote, because any frame from its node renews that promise. `TestFollowersAbandonDeletedLeaderOnLiveNode` reproduces that end state.
A follower now asks a leader that is not a member whether it still leads at each tick, and any leader every 5 s.
