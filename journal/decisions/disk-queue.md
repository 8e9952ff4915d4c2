# The log's syncs behind bulk writes

## Problem

From 0.35x on, the standard run missed the limit on saves in bursts, with CPU to spare. All six nodes share one virtual disk,
which [slows down about every 30 s](early-collections.md), also without duplexfs.

## The disk

It has one queue, no forced unit access, and ext4 without a journal. So a sync of the log is two requests, and each waits
for all that is queued. A probe wrote 400 MiB/s with direct I/O in blocks of 512 KiB, beside three threads that synced 16 KiB
into recycled files. Each figure covers 4 s on the idle machine:

    New blocks, MiB/s          429 418 417 383 441 418 293 258 589 510 418 418 311 388 534 418 292 531
      syncs over 8 ms            0   0   0  18   2   0  75  74  10   0   0   0  91   6  17   0  89  71
    Written blocks, MiB/s      427 416 416 416 416 374 292 346 630 410 416 416 416 416 397 311 406 489
      syncs over 8 ms            0   0   0   0   0  37  36  30   7  43   0   0   0   0  19  75  83  55

**Blocks that were written before gain nothing,** so the store got no recycled segments. The logs already had them, and direct
I/O. No page of the guest is dirty here, which leaves the writeback of the VM's host as the likely cause. Meanwhile the disk
takes about 280 MiB/s, and the 3 MiB that the store's nodes could queue then last 11 ms. Another VM of the same type showed
no such period in 116 s at 300 MiB/s.

With only the store's data on tmpfs, one run at 0.5x had a save p99 of 16 ms, and missed only the limit on cached reads (11.5 ms).
With all data there, 0.6x had 55, 34 and 34 ms for saves, `stat` and cached reads. So CPU would be the next limit, at about 0.5x.

## Who writes

MB/s of one node in seconds 15 to 60 of one run at 0.2x, with hosts that bypass FUSE, before these changes:

| | Bodies in chunks | Log records | Padding | Zeros ahead of the log | Flushes | Compactions |
|---|---|---|---|---|---|---|
| Gateway | 0.1 | 5.9, mostly saved bytes | 1.3 | 0.5 | 1.9 | 6.4 |
| Store | 31.7 | 1.7 | 0.3 | 1.1 | 1.8 | 0.8 |

The guess of a large amplification was wrong: the store writes 1.2 times its bodies. Only the gateways' tables could shrink much.

## Changes

- **The product** compresses its tables with MinLZ. It also passes them to the disk 128 KiB at a time, each write after the previous one.
  These two were measured only together. The gateways write a quarter less, and compression takes 2.5% of their CPU (one pair of profiles at 0.1x).
  Pebble records the compression of each block, so earlier tables stay readable.
- **The simulated store,** with `--shared-disk`, has one write of 256 KiB in the queue instead of two of 512. The claims benchmarks set that
  for a cluster of their own. It is off by default, because it would halve the throughput of a disk with a high latency.

Standard runs, one for each row:

| Load | Tables | The store's queue | Within the limits | Save, `stat`, cached read p99 in ms | PUT p99, ms | Gateways, MB/s |
|---|---|---|---|---|---|---|
| 0.4x | As before | 2 × 512 KiB | no | 30.8, 6.2, 7.9 | | 94 |
| 0.4x | As before | 2 × 512 KiB | no | 102.9, 7.7, 9.7 | 545 | 103 |
| 0.4x | New | 2 × 512 KiB | yes | 21.6, 6.6, 7.8 | 127 | 78 |
| 0.4x | New | **256 KiB** | yes | 24.1, 6.5, 8.4 | 249 | 77 |
| 0.45x | New | **256 KiB** | yes | 22.8, 8.3, 10.0 | 163 | 88 |
| 0.4x | New | 128 KiB | no | 23.3, 8.9, 10.4 | 1,401 | |
| 0.4x | New | 128 KiB | yes | 17.7, 6.8, 8.4 | 594 | |
| 0.45x | New | 128 KiB | no | 25.2, 11.5, 14.0 | 2,048 | |

The product's change was enough for 0.4x in its one run, so these runs do not isolate a gain of the store's shorter queue. With 128 KiB the store falls behind.

## The limit

At 0.45x the store's three replicas write 286 MB/s, which is all that this disk takes during a slow period. 1x needs 640 for the store
and about 190 for the gateways. No change to duplexfs makes that fit one such disk.

## Not built

| Option | Why not |
|---|---|
| I/O priorities | The guest's scheduler passes up to 256 requests to the device at once, so it has nothing to reorder |
| Less padding and fewer zeros in the logs | Together 6% of the bytes, and the first changes the format |
