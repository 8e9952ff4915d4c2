# Content cache on the gateways' disks

A gateway cached object content only in 256 MiB of memory, which is about 380 documents of 700 KB. Every other read cost a GET.

## Decision

What the memory cache evicts goes to the disk, so a working set that fits in memory writes nothing. One goroutine writes at up to 16 MiB/s and
never syncs, and a full queue drops the write. A read that fails, mismatches its checksum or takes 250 ms is a miss. A lookup does not wait for
the disk: it replies without the bytes and prefetches them, so that read costs the host a second call.

| Layout | Result |
|---|---|
| A file per range | Not built: an inode, a create and an unlink for each small document |
| A ring of segments | Not built: popular entries must be rewritten in each cycle, out of the same write budget |
| An unlinked sparse file per power-of-two slot size | Chosen. At most 11 files, one `pread` per hit, no compaction, and an eviction punches a hole. Nothing is left to recover, copy or clean up. |

| Eviction, with room for 200 entries | Of 100 reused entries, left after a scan |
|---|---|
| W-TinyLFU, from the library of the memory cache | 88 after 9,900 entries, and **0** after 59,900. The likely cause is that its adaptive window grows while nothing hits. |
| Segmented LRU, 80% protected | Chosen. All 100 after 2,900; an entry that was read once cannot displace a protected one. |

The memory cache hides repeated reads from the disk cache, so it counts them, and a range that was read twice enters as protected.

## Hit rate

A replay of reads through both eviction policies and a model of the write limit, without I/O: one gateway, 1 million documents of unshrunk sizes, Zipf 1.1,
no writes. A hit is a document that needs no GET. The scan reads 1 million other documents.

| Disk cache | Reads/s | 500,000 reads, after 1 million to warm up | First 5,000 reads after the scan |
|---|---|---|---|
| None | any | 61% | 59% |
| 8 GiB | 100 | 81% | 81% |
| 8 GiB | 1,500 | 77% | 77% |
| 64 GiB | 100 | 89% | 87% |
| 64 GiB | 1,500 | 78% | 79% |

At 1,500 reads/s the write limit decides: 64 GiB take 68 minutes to fill, and that replay covers 17.

The following are runs of `bench claims --sparse --hosts 12 --gateways 1 --stores 1 --seed 1` on a shared machine with a load average near 60.
They start cold and include overwrites. `cache_hit_rate` then counted each GET of a large document as a miss, so it could be negative.

| Run | `cache_hit_rate` without, with | Gateway µs per file operation without, with |
|---|---|---|
| `--size-divisor 1 --load 0.01 --object-load 0.0002`, 40 s, once | -0.01, 0.05 | 1,031, 1,107 |
| Default divisor, `--load 0.03`, 10 s, 3 times | 0.30, 0.30 | 459 to 528, 511 to 536 |
| The same with 4 MiB of memory cache, once | 0.15, 0.30 | 481, 473 |

The CPU differences are within the variation between runs. They were not measured on a quiet machine.

## Limits

- A restart starts empty, and 8 GiB take at least 9 minutes to refill.
- An entry counts for at least 32 KiB, which bounds the index to 32,768 entries per GiB. The index is in memory, outside `--content-cache-size`.
- A scan in which each document is read twice in quick succession counts as reuse, and displaces protected entries at the write limit.
