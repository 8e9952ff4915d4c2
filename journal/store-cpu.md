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
