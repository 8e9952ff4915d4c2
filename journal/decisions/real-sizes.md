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
