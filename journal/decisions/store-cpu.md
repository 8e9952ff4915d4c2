# CPU and disk cost of the simulated store

At 1x the store shares a machine with everything else, and serves 15,000 PUTs, about as many HEADs, 3,750 GETs and 3,000
SQS requests per second. The figures below are the CPU time of all three nodes. They are single runs on a 32-core VM with a
load average of 60 to 200 from other work, so only compare figures within one table.

## Bodies: in the Raft log, or packed

The first version (4e62f1a) carried bodies up to 128 KiB inside the command and stored them in Pebble. Its profile was
mostly copies: into the log, the batch, the memtable and a blob file, and again in compactions.

Now a node collects the writes of up to 25 ms, stores their bodies as one chunk, and sends only extents to the shards.
`bench store --rate 15000 --large-mib 256`, 60,000 objects of 11 KB on average, each written and then copied:

| | Bytes written per node | CPU per copy | Peak memory |
|---|---|---|---|
| Inside the command | 3.19 GB | 942 µs | 1,179 MiB |
| Packed | 1.17 GB | 325 µs | 885 MiB |

The payload was 0.92 GB. A PUT cost 718 µs before. The first packed run showed no gain (768 µs), because the disk was
saturated by other work and file creation dominated (below). With all the changes on this page it costs 290 to 460 µs.

The price is latency: about 35 ms for a PUT under load, which is typical of Amazon S3. A node with fewer than 300 writes
per second does not wait, and a round below 48 KiB stays inside the commands. A pack is freed only with its last object.

## HTTP server

`http.Server` starts a goroutine for each request to detect a disconnection. A loop around `http.ReadRequest` does not,
and sends the header and body in one `writev`. With 110-byte objects at 15,000 requests/s, in µs:

| | PUT | HEAD | GET | Copy |
|---|---|---|---|---|
| `http.Server` | 344 | 282 | 246 | 388 |
| `internal/s3sim/http1` | 298 | 229 | 192 | 279 |

## Batching and processors

`bench claims --object-load 0.3`, cores used by the store:

| | Cores |
|---|---|
| 6 shards, rounds of up to 15 ms, one call per read | 5.7 |
| 3 shards, rounds of up to 25 ms from a lower rate, reads in rounds of up to 2 ms | 4.4 |
| The same with `GOMAXPROCS=3` instead of 32 | 3.4 |

The three changes of the second row were not measured apart in this workload. In `bench store`, a HEAD cost 327 µs with 32
processors, 201 µs with 3, and 140 µs with 3 shards instead of 6 as well. The processor count now follows the load.

## File creation

Creating a pack's file took up to 21% of a node's CPU, or several milliseconds, against 30 µs in a quiet directory. The
first guess was the page cache. `perf` showed `recently_deleted`: ext4 without a journal steps over every inode that was
freed recently, and each benchmark run had just deleted thousands. This comes from the test machine, so the code is
unchanged. `chattr +T` on the parent of the cluster's directory lets ext4 place each run in another block group.

## What remains

The profile is flat: system calls about 25 to 40%, allocation about 10%, signatures 3 to 7%, MD5 5%, and the state machine 5 to 12%.
The disk is the next limit: 1x writes 500 MB/s for three replicas, or 300 GB in 10 minutes.

## The attempt to halve it

At 0.2x three nodes use 3.6 to 4 cores for 9,500 requests per second. Single runs with 100 mounts on a busy 32-core VM, with the gateways' CPU in the same run as the control:

| | CPU per file operation, µs | Relative to the gateways |
|---|---|---|
| Rounds of up to 25 ms | 313, 297 | 0.69, 0.70 |
| 2 processors per node | 308 | 0.68 |
| One shard instead of 3 (not kept: tests would lose their listings and feeds across shards) | 281 | 0.62 |
| Rounds of up to 60 ms that end when arrivals pause, and signatures without needless escaping (kept) | 277, 281, 294 | 0.62 each |
| 1 processor per node: saturated, and a PUT takes 3 s | 184 | 0.41 |

The last row is what perfect batching without wake-ups would give, and it is still above half. No part of the rest is large: HTTP and S3 handling 40%
(of it 6% `writev`, 5% parsing, 5% signatures), chunk files 7%, calls between nodes 13%, Raft and state 11%, the scheduler 14%. An own `epoll` loop with a tick could
gain about 10% by this profile, and was not built. The price of the longer rounds is a PUT of 40 to 55 ms instead of 20. A rename of 60,000 files did not suffer:
9,800 and 9,900 files/s before, 11,700 and 13,000 after.

With 12 nodes at 6,000 PUT/s each node was too low on the ramp for long rounds. Full rounds from 370 writes/s, ending at the same wall time on all nodes, cut the store's CPU by 16%,
Raft frames by 28% and log syncs by 41%. One further pair on an overloaded machine showed no gain from the common end, so only the length was kept. Calls between nodes fell by just 4%:
a node has fewer reads in 2 ms than there are shards.

The feed woke every node that had a consumer on each tick of each shard. It now wakes one, its own first: with 12 nodes, 3,820 wake-ups led to 3,890 receives.
