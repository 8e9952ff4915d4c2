# Documents of real sizes

**Problem.** A save above 128 KiB was a commit, a chunk file on a majority, and another commit, in sequence. It cost the gateways about 20 ms of CPU with its export.
**The target of 70% of the disk's limit with `--size-divisor 1` is missed.** On a quiet machine at 6df04447, whose disk took 2,018 MB/s from one appender, 0.02x and 0.025x
moved 590 and 690 MB/s. Their save p99 was 221 and 234 ms, and their export lag p99 11 and 14 s, without a violation. These are single runs.

| Change | Effect |
|---|---|
| The bytes are sent while the record commits, and that commit is never paced | One commit less in sequence. A replica keeps such a file for 2 s without a record. A writer whose commit took over 1 s starts again under a new id, in the old order. |
| The gateway keeps the last 32 MiB of the chunks that it has received, other than full ones | The export reads no file, and the content cache shares that buffer. Reading back and copying had been 9.5% and 5.5% of the gateways' profile. |
| Replicas reuse the buffers of chunks | Not measured alone |

200 saves and first reads of 700 KB by one process, 3 gateways and one store node on 4 cores, three alternating runs. The load average was 200 to 280, so only the first
column suggests a gain. The first run of the old version met a stall.

| | Save p50, ms | Save p99, ms | Gateways' CPU for each document, ms |
|---|---|---|---|
| Before | 17.7, 12.8, 11.8 | 560, 23, 24 | 47, 23, 19 |
| With the first change, and other work of that hour | 9.9, 10.2, 11.2 | 21, 23, 27 | 17, 18, 19 |
| With all three | 9.7, 11.5, 11.0 | 46, 22, 23 | 16, 19, 19 |

A first read took 2.8 to 3.3 ms at the median in all nine.

## Not built

- **Preallocated segments.** [An earlier prototype](chunks.md) saved 1.2 ms for each chunk. Creating, renaming and syncing the directory of a chunk were about 4% of the
  gateways' profile, and its write and sync 12%. Segments need an index, recovery of a torn tail and a new format, and write as many bytes, which is the limit at this load.
  A second prototype wrote 704 KiB with direct I/O on ext4 without a journal, in three alternating runs:

  | Layout | 3 writers: median, ms | 12 writers: MB/s | CPU, µs |
  |---|---|---|---|
  | A file for each chunk, as now | 2.4, 2.8, 3.1 | 1,215, 1,217, 1,029 | 710 to 920 |
  | The same without the rename | 2.2, 2.2, 2.9 | 1,034, 1,128, 1,203 | 580 to 780 |
  | A segment from `fallocate` | 1.9, 2.4, 1.7 | 1,614, 1,520, 1,290 | 160 to 190 |
  | A segment that was written before | 1.2, 1.3, 1.6 | 1,746, 1,964, 2,254 | 130 to 160 |

  So files reach 80% of the rate of new segments, and 62% of that of recycled ones. Segments would save 1 of the 5.5 ms of a save, and 1.7 of its 10 to 12 ms of gateway CPU.
  Only a gateway could recycle them: a versioned store frees nothing, and it writes nine tenths of the bytes.
- **One command.** The save could create the chunk's record itself. Its commit must still follow the bytes, so that would save CPU (an estimated 0.1 of 19 ms) and no time.

## What would still miss the limits

The first read of a document at the 99th percentile, 4.3 MB, took 15 ms, of which the mount used 8 ms of CPU. That leaves 2 ms of the limit for a cached read, whatever the layout of chunks.
On 4 busy cores `bench claims --hosts 8 --sparse --size-divisor 1 --duration 10s` had no violation at 0.004x and 0.008x, with a save p99 of 64 and 58 ms and a cached read p99 of 61 and 97 ms.

## The disk's limit for a save

A save needs two durable writes in sequence: its bytes, and then its commit. A probe made both during the load, every
30 ms: 512 KiB with direct I/O and `fdatasync`, and then 4 KiB likewise. The load was `bench claims --hosts 40 --sparse
--size-divisor 1 --load 0.02 --duration 24s` on an idle machine with 32 cores. The versions alternated. Times are in ms.

| The store's data | Version | Probe p50; p99 | Save p50 | Save p99 | Ratio of the p99s |
|---|---|---|---|---|---|
| On the gateways' disk | `c57fb860` | 4.2 to 6.2; 41, 43, 64 | 11, 11, 15 | 104, 91, 101 | 2.6, 2.1, 1.6 |
| | With the [upload budget](upload-budget.md) | 5.2 to 7.1; 68, 56, 57 | 13, 17, 16 | 153, 83, 82 | 2.2, 1.5, 1.5 |
| In memory | `c57fb860` | 1.5 to 1.7; 6.4, 5.7, 6.4 | 6.2, 5.9, 6.3 | 20, 20, 20 | 3.2, 3.4, 3.2 |
| | With the upload budget | 1.4 to 1.5; 6.1, 5.3, 5.8 | 5.5, 6.0, 5.0 | 21, 20, 18 | 3.4, 3.8, 3.1 |

No run had a violation or a failed operation. The budget neither gains nor costs anything that these runs can show. On
the shared disk, the p99 of PUTs grew from run to run (3.8, 9.6, 6.8, 29, 19 and 28 s), and was higher in the runs with
the budget. With the store in memory it was 40 to 52 ms for both.

- **The long tail is the simulated store's.** It writes 470 to 680 MB/s, against the gateways' 70 to 130. After about
  10 s the disk falls behind, and the probe slows down with the saves. They are then at about twice the limit.
- **With the disk to themselves, the gateways meet the limit of 25 ms,** but take three times the probe. The aim of
  twice is **missed**. By the gateways' histograms, storing a chunk takes 3.2 to 6.4 ms at the median and 13 to 26 at the
  p99, with the chunks of 4 MiB. The commit takes 0.8 to 1.6 and 3.2 to 6.4. The probe has no transfer, and a bare
  `stat` already had a p99 of 6 ms.
- **The largest gap is thus the chunk:** two transfers, a new file, a rename and a sync of its directory. Segments would
  remove about 1 ms of it, as above. Syncing the directory beside the data would need the final name from the start, and
  a torn file would then count as a copy. Neither was built.
