# How bytes travel between a mount and the gateways

All runs: 3 gateways and 1 store node on a 32-core VM that other work kept overloaded. Compare rows, not absolute values.

## Where saves stop travelling inline

One process creates, writes and closes 200 files, on disk; three alternating runs. Commit `3cfb923` has the switch
(`DUPLEXFS_MOUNT_EXPERIMENT=no-inline`). Gateway CPU includes the create and the export.

| Size | Inline: median `close`, ms | Chunk: median `close`, ms | Inline: gateway CPU per file, ms | Chunk: gateway CPU per file, ms |
|---|---|---|---|---|
| 4 KiB | 1.2-1.5 | 5.8-6.3 | 5.2-7.1 | 15.4-19.0 |
| 16 KiB | 1.7-1.8 | 6.3-7.0 | 6.9-7.4 | 17.5-19.6 |
| 64 KiB | 2.1-2.6 | 7.2-9.3 | 8.6-10.3 | 17.4-20.1 |
| 128 KiB | 2.4-3.1 | 5.9-6.6 | 9.2-13.7 | 15.9-17.4 |

Inline wins at every size up to the limit of 128 KiB. Larger sizes were not measured. The limit stays, because inline bytes are part of
the entry, which each later command on that file rewrites until the export.

## Unsaved writes

A handle appends written bytes to a log segment and keeps a sorted extent list. A full segment of 4 MiB becomes a chunk in the background,
8 at a time per mount. So no write reads first, and memory does not follow the file's size. Above 32,768 extents, the densest run is rewritten.
The first version kept every segment alive through a pointer into it: copying 1 GiB took 1.1 GB.

## Large files

512 MiB on tmpfs, one run each.

| | Wall time, s | Mount CPU, s | Gateway CPU, s |
|---|---|---|---|
| Write + fsync through one gateway, 4 uploads | 1.24 | 1.15 | 6.1 |
| Stripes over all gateways, 8 uploads, recycled buffers | 1.01 | 0.86 | 5.4 |
| First read, through one gateway | 2.73 | 1.79 | 2.5 |
| Stripes, and passed blocks are evicted first | 1.08 | 1.10 | 1.5 |
| Also 2 MiB of kernel read-ahead instead of 128 KiB | 0.71 | 0.80 | 1.1 |

Stripes alone gained little for reads (2.43 s to 2.22 s in an earlier run). The profile showed twice as much decryption as the file needs: with plain LRU,
blocks that the reader had passed were fresher than the prefetched ones, which were evicted and fetched again.

## Commands per file

`tar x` as root made five commands per file: create, `futimens`, `fchown`, `fchmod` and save. The three attribute changes now travel with the first save.
