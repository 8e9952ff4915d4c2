# Seven replicas for seven gateways

## Problem

With 5 replicas on 7 gateways, 3 stopped gateways left some shards without a majority. If one of those held the root or a top directory, every operation failed.

## Decision

The default count rises to 7 while exactly 7 gateways are active. It is computed from the topology, so the planner adds the replicas of an existing cluster, and removes
them when an eighth gateway joins. Growth from 6 to 7 copies each shard twice instead of 5/7 times.

With up to 7 gateways a minority of nodes takes precedence over a minority of zones. The two conflict for zones of 4, 2 and 1: the survivors of the large zone's loss
and those of the loss of the other three gateways are disjoint. That layout survived the first with 5 replicas, and now survives the second.

## Cost

`bench claims --gateways 7 --stores 1 --in-process-hosts 40 --sparse --documents 10000 --load 0.04 --duration 12s`, which bypasses FUSE, on 4 cores that other work shared.
The runs alternated. The first pair ran at a load average above 300.

| | 5 replicas | 7 replicas |
|---|---|---|
| Gateway CPU per file operation, µs | 1,403, 895, 920 | 1,134, 1,039, 1,117 |
| Bytes in all logs, MB | 123, 122, 114 | 146, 149, 144 |

The two quieter pairs differ by 16 and 21% of CPU, at a load where rounds are small. The logs include the preparation. The state takes 7/5 of the space.
The latencies of these runs say nothing. The cost at a high load was not measured.

## A stopped shard in a larger cluster

9 gateways with 3 replicas lost the system shard and 2 of 8 data shards. For 60 s, hosts saved, locked, renamed across shards, and exchanged files with the bucket on the other six.
One thing failed: a new mount asked one random shard for its lease, and exited if that one was stopped. It now asks the next after 1.5 s.

| Still stops | Why |
|---|---|
| Paths through a directory of the stopped shard, and so all paths if it has the root | A host cannot tell a stopped shard from one that it cannot reach, and which has renamed that directory. More replicas for the root's shard would leave `claims/` as the same single point. |
| A new lease of an NFS host whose claim hashes to that shard | One shard must know the host, so that two gateways cannot both serve it. |

Not tested: a high rate of PUTs to the stopped shard. Their events stay in flight, and Amazon SQS delivers nothing while 120,000 are.
