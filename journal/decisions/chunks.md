# Chunks and large files

All figures are from a shared 32-core VM with a load average of 45 to 120, so ranges are wide.

## Placement

A chunk could have its own replica list, or live on the replicas of its shard. We chose the shard: zones, repair and
draining then follow from shard placement, and maintenance is a local comparison of files with records. The cost is that
one file's writes use only the disks of one shard.

The record is committed before the bytes are sent. Sending both at once would save one commit of latency, but a file
without a record could then be either garbage or a write in progress, and only a timeout could tell them apart.

A reference from another shard travels as a message, which a partition can delay beyond any grace period. Collection
therefore first reads every shard's count of sent references, and stops while any shard is unavailable.

## File layout

A standalone program, three alternating runs of each:

| Layout | 4 MiB, 12 writers | CPU per GiB | 512 KiB, 3 writers, median |
|---|---|---|---|
| File per chunk, page cache | 1,036 to 1,368 MiB/s | 2.8 to 5.3 s | 2.7 to 2.9 ms |
| File per chunk, `O_DIRECT` | 907 to 1,090 MiB/s | 0.57 to 0.58 s | 2.6 to 3.0 ms |
| Append to a segment, `O_DIRECT` | 1,127 to 1,219 MiB/s | 0.23 to 0.26 s | 1.5 to 1.7 ms |

Segments would save about 1 ms per save but need an index and compaction, so chunks stay files. Replicas write with
`O_DIRECT`; the node that received the chunk uses the page cache, because it exports the chunk at once. In the whole
system, three gateways then used 10.7 to 14.6 s of CPU per GiB written, against 10.8 to 22.4 s, at 269 to 300 MiB/s against 243 to 332.

## Results

The disk's limit at 3 replicas on one disk is about 375 MiB/s.

| Measurement | Three runs |
|---|---|
| Write + fsync, `bench large-file --stores 1 --size-mib 1024` | 295 to 328 MiB/s |
| First read on another host, during the export | 452 to 645 MiB/s |
| Cached read | 1,774 to 2,469 MiB/s |
| 4 KiB edit of 4 GiB, `bench small-edit --gateways 1 --stores 1` on tmpfs: save | 3.1 to 6.4 ms |
| Its export, including the 250 ms export delay | 296 to 330 ms; one uploaded part and 32 copied parts |
| The same export for a 64 MiB file | 288 to 326 ms |

The simulator copies parts without moving bytes. On a store that does move them, the export time will grow with the file,
although the gateway's traffic does not.

## What did not work

The profile of a cold read showed one goroutine decrypting the whole stream, so we spread bulk calls over four
connections. On tmpfs, alternating, a cold read of 1 GiB gave 677 to 828 MiB/s with four connections and 733 to 1,155 with
one. The change was dropped. The same read had given 230 MiB/s before the mount got larger kernel requests and a deeper read-ahead.

A 2 GiB write to a 3 GiB disk filled it to the last 3 MiB, which threatens the Raft log. Chunks now leave a tenth of the
disk free, up to 1 GiB. The writer gets `ENOSPC` and other saves continue.
