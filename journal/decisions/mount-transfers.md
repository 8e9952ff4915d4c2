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

## The cold read of a new file

`bench large-file --size-mib 256` on 4 cores read at 0.3 times the rate of SeaweedFS, where af914e5 had once had 1.4. **It is no regression:** in alternating runs af914e5 had
223 and 229 MiB/s, and 36d97cb7 had 217, 320 and 338. The read overlaps the export, which uses the same cores:

| CPU for 256 MiB, s | Reader | Mount | Gateways | Simulated store |
|---|---|---|---|---|
| During the export: 1.1 s | 0.22 | 0.43 | 1.3 | 1.7 to 2.0 |
| After it: 0.32 to 0.38 s | 0.20 | 0.39 | 0.34 | 0.02 |

With 32 cores it is [2.0 times SeaweedFS](floors-of-everyday-commands.md). The following runs have `--export-delay 20s`, in MiB/s.

| Change | Without | With | Kept |
|---|---|---|---|
| The governor samples after 4 large transfers. It had left the first 128 MiB on one processor | 520, 558, 544 | 570, 670, 630 | Yes. `GOMAXPROCS=4` gives 603, 685, 660 |
| The same for 512 MiB | 680, 621, 594, 673 | 679, 675, 646, 697 | The gain is a fixed time |
| 4 MiB of kernel read-ahead instead of 2, for 512 MiB | 679, 675, 646, 697 | 624, 638, 603, 646 | No. `dd` had suggested a gain of 18% |

Not built, with their share of a profile:

| Option | Share | Why not |
|---|---|---|
| CRC-32C instead of `Content-MD5` for parts | 25% of the gateways during the export | It changes the requests that create and complete an upload, and could not be tested on Amazon S3 |
| A reply to the kernel straight from the cached block | 13% of the mount | The kernel's copy would take over the cache misses |
| Recycled buffers for reads of chunks | 6% of the gateways | Four packages would have to agree on who owns a reply |
| Frames that refer to their payload instead of copying it | 5% of the gateways; 10% of a writing mount | A sender could no longer reuse its buffer when a call returns |

## Commands per file

`tar x` as root made five commands per file: create, `futimens`, `fchown`, `fchmod` and save. The three attribute changes now travel with the first save.
