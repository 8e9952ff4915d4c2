# Reads, idle groups and failure detection

## Problem
Every `stat` and `open` is a linearizable read, a node may hold hundreds of groups, and saves must resume within 2 s of a kill.

## Options
| Option | Read | Idle group | Built |
|---|---|---|---|
| ReadIndex, with Raft's own timers | a round trip to a quorum | heartbeats to each follower | no |
| etcd raft's lease reads | local | heartbeats | no: it counts ticks, so a paused leader wakes with a lease that looks valid |
| Promises between nodes, with support epochs | local: 0.44 µs | nothing | yes |

Followers never tick. The host decides when to campaign, and filters vote requests before Raft sees them. A leader ticks only
while some live follower has not confirmed its last commit index in the current epoch.

## Details that the simple version gets wrong
- A renewal of the node's promise must not revive a promise that had lapsed, because the follower may have voted meanwhile. Hence the epoch.
- An append response waits for a sync, so it can leave in a later epoch than it was made in. Only heartbeat responses carry a promise.
- A delayed `MsgTimeoutNow` can start an election at any time, so a transfer ends the lease for the whole term, even if it fails.
- A restart of the leader's node does not end the promise, because a delayed hello could fake one. The follower asks the leader instead.
- A closed connection is no proof of a dead leader, so a kill costs the same 0.9 s as a pause.

## Measurements
In-process test, whole test time including set-up, one run each: paused, isolated and unable to send, 1.4 to 1.5 s; unable to
receive, 2.3 s. In the last case the leader's own frames keep renewing the promises. It now steps down after 3 ticks without a lease
instead of 5, and releases its followers at once.

Ticks were later aligned to the wall clock, so that an idle node receives its peers' frames together. Elections on aligned
ticks would split votes, so they have their own timers. A ping period of 300 ms was rejected: an echo could then be 600 ms old,
against a lease of 810 ms. `failover.md` describes how the promise was later shortened to 600 ms.
