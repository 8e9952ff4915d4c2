# The claims workload with unshrunk sizes

`bench claims --sparse --size-divisor 1`: a mean of 700 KB, a median of 425 KB and a 99th percentile of 4.3 MB.

## Roofline on one machine

At 0.012x, 10 s added 4.4 GiB to the store and 0.5 GiB to the gateways, with 3 replicas each. So 1x writes about 43 GB/s. Six direct writers
got 0.9 to 1.7 GB/s from the disk (median 1.14), which allows 0.027x.

## Result

**No load was within the limits.** These runs of 12 s were on a 32-core VM whose CPUs waited 140 to 430 s for their host in each minute, so their
latencies are too high and support no claim. None had a violation or a failed operation. Each cell has the three runs, in ms, with the change below.

| | 0.005x, 400 mounts | 0.02x, 32 mounts |
|---|---|---|
| Save p99 (limit 25) | 85, 71, 47 | 549, 72, 494 |
| Cached read p99 (limit 10) | 59, 43, 30 | 132, 28, 64 |
| `stat` p99 (limit 10) | 34, 30, 13 | 33, 13, 21 |
| Export lag p99 (limit 1,000) | 408, 428, 346 | 8,389, 778, 3,441 |
| The disk just before, MB/s | 908, 1,234, 1,054 | the same |

0.02x needs 860 MB/s. The lag limit was met in the one run in which that was 70% of the disk's rate, and not at 82% or 95%.

- **Reads.** One stream moves 450 to 650 MiB/s through TLS, the mount and the page cache (`chunks.md`). The document at the 99th percentile therefore
  takes 7 to 9 ms, after 2 to 3 ms for the lookups of a host that has been idle. A lower load does not help. The mount's profile is flat: socket input 23%,
  lookups 19%, replies to the kernel 10%.
- **Saves.** A save above 128 KiB is a commit, a chunk file with two syncs, and another commit, all on the disk that the store is filling.

## What was tried

**A bound on the disk's queue (kept).** A node had up to 64 writes of 4 MiB in flight, and every sync waited behind them. It now has two of 512 KiB. A replica also
writes a chunk's tail and checksums in the same direct write, and from 128 KiB. Two pairs of runs at 0.015x on a busy machine, each pair with one seed:

| | Before | After |
|---|---|---|
| Save p50, ms | 20, 18 | 12, 14 |
| Save p99, ms | 158, 175 | 65, 90 |
| Store cores | 5.1, 5.3 | 4.6, 4.6 |
| `bench large-file`, write + fsync, MiB/s (three pairs) | 259, 321, 264 | 294, 243, 270 |

The disturbed runs above did not confirm it: without the change, their save p99 at 0.02x was 510, 311 and 401 ms. The cost is a limit of 1 MiB per disk latency for each node.

**Fetching the first 4 MiB of a document at once (dropped).** Cached read p99 went from 21.6 to 22.9 ms. The kernel's read-ahead already overlaps the blocks.

**Generated documents.** The store computed a whole document of the base layer for each range of 1 MiB. It now does so only for the first. Not measured.

Not tried: appending chunks to a preallocated segment, which would remove one of the syncs and the file's creation.
