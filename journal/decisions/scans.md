# Scans and sequences of small changes

**Problem.** `ls -l` of 100,000 files had taken 49 s and 140,000 bucket requests. A page was fetched only after a lookup had missed, lasted 10 ms, and was of no use to `du`, which
visits a large directory by inode number. Each name that a page answered was checked with a HEAD.

All figures are from 4 cores of a VM with a load average of 50 to 300, whose other work also used those cores. Counts repeat; times vary by a factor of up to 2.

## Changes

| Change | Measured | Before | After |
|---|---|---|---|
| Pages have a version, so one lease covers the earlier ones; read-ahead of pages, subdirectories and content | `du` of 30,000 files in one directory | 10.4, 9.3 s | 4.9, 4.8 s |
| | `ls -l` of those | 4.9, 6.7 s | 5.4, 4.4 s |
| [Polling](polling-for-loops.md) | Those two | | 2.3, 2.2 s; 2.0, 2.7 s |
| A walk's window follows its speed | Page requests for 200 directories | 395 | 200 |
| A walk starts the import of the next directories | `du` of 12,500 imported files, `s3` profile | 36 s | 4.2, 6.1 s |
| It fetches their first files | `grep -r` of 1,250 cold files, `s3` profile | 3.4 s | 0.7 s |
| The check of a listing covers its files | Checks for 800 files in 40 directories | 786 | under 400, after a restart that repeats some |
| [Attributes with the save](attributes-with-the-save.md) | Commits for each file of `tar x` | 5 | 2 |
| A page with each reply of a sequence | Lookups at a distant gateway for each file of `tar x`; of `chmod -R` | 1.2; 2 | 0.2; 0.1 |
| A page answers `listxattr` | Queries for each file of `cp -a` | 2 | 0 |
| A host that is alone is never paced | Not measured alone | | |

In 12 s of the claims workload at 0.01x, 16 hosts sent 5,900 lookups, 11 requests for pages and no mutation with a page. Its CPU was not compared.

**The kernel caches no file.** `READDIRPLUS` with the rest of the lease as its timeout would save the FUSE request of each `stat`. But the kernel counts that timeout from when the caller
next runs, so a descheduled caller would see a version that another host has replaced. SeaweedFS caches for 1 s. So one request for each file is the floor: `ls -l` of 100,000 files took
10.0, 9.2 and 8.9 s, alternating with 8.9, 7.7 and 7.3 s on a server without logic (`BenchmarkListLong`). That is 1.1 to 1.2 times the floor; the target is 1.5.

## Against SeaweedFS

Entries a second in three alternating runs of `duplexfs bench operations --entries 1000`, `bench small-files --files 3000` and `bench large-file --size-mib 256`, each under `taskset` with 4 cores.
For SeaweedFS they follow `bench/with-peer.sh seaweedfs`. It is one node with one copy. duplexfs shares the cores with 3 gateways, 3 store nodes and the export.

| | 0f0fdea | 4b34605 | SeaweedFS | Ratio of medians |
|---|---|---|---|---|
| `ls -l` | 5,102, 6,068, 6,843 | 12,040, 14,896, 5,285 | 7,622, 3,713, 3,902 | 3.1 |
| `find` | 10,608, 14,199, 8,241 | 20,405, 33,458, 15,122 | 10,090, 11,088, 7,692 | 2.0 |
| `du` | 5,319, 3,728, 2,571 | 10,282, 9,253, 7,004 | 10,542, 11,189, 8,972 | **0.9** |
| `tar x` | 55, 88, 56 | 224, 269, 170 | 130, 145, 149 | **1.5** |
| `rm -r` | 383, 425, 401 | 395, 517, 393 | 743, 1,110, 845 | **0.5** |
| `echo >>` | 261, 297, 166 | 286, 289, 193 | 68, 77, 80 | 3.7 |
| Create in one directory | 1,410, 1,663, 1,505 | 1,410, 1,627, 748 | 502, 563, 603 | 2.5 |
| `mkdir` | 1,052, 1,122, 764 | 1,228, 1,340, 1,013 | 955, 1,171, 1,120 | **1.1** |
| Rename across directories | 707, 643, 476 | 812, 957, 614 | 631, 862, 914 | **0.9** |
| Lock handover | 663, 758, 346 | 618, 898, 432 | 3,033, 4,735, 2,733 | **0.2** |
| Create + `fsync` | | 1,137, 916, 1,032 | 1,101, 1,290, 959 | **0.9** |
| First small read | | 4,340, 4,523, 5,459 | 2,093, 2,386, 1,947 | 2.2 |
| Repeated small read | | 11,791, 12,467, 12,878 | 4,036, 5,455, 3,187 | 3.1 |
| Lock + edit + `fsync` | | 747, 770, 835 | 1,212, 1,559, 1,111 | **0.6** |
| Rename | | 1,245, 1,188, 1,401 | 1,958, 2,822, 1,839 | **0.6** |
| Unlink | | 3,450, 3,046, 3,903 | 3,067, 3,370, 2,723 | **1.1** |
| Large write, MiB | | 235, 265, 163 | 242, 255, 213 | **1.0** |
| Cold large read, MiB | | 188, 287, 121 | 730, 780, 662 | **0.3** |
| Cached large read, MiB | | 1,137, 1,620, 857 | 790, 879, 736 | **1.4** |

With `--round-trip 1ms --stores 1 --entries 300`, which SeaweedFS has no counterpart for:

| | `ls -l` | `find` | `du` | `tar x` | `rm -r` |
|---|---|---|---|---|---|
| 0f0fdea | 5,382, 4,776, 4,638 | 5,789, 5,261, 5,806 | 2,879, 2,149, 2,562 | 30, 29, 29 | 166, 159, 161 |
| 4b34605 | **2,504, 3,427, 3,378** | 10,938, 6,959, 11,539 | 2,809, 3,082, 3,461 | 73, 86, 87 | 161, 158, 157 |

**Bold ratios miss the target of 2.** [A later comparison](floors-of-everyday-commands.md) has the floor of each. I had taken `du` to be near its floor, by a FUSE request of 73 to 89 µs. That was a busy machine's, and it is about 20.

**`ls -l` of 300 files at 1 ms had become slower.** My guess was a first page that had changed. But it also happened to old files: if the first page came with the lookup of the directory,
the scan never used up its initial skip count. So it did not read ahead, sent the first name after the page to the shard, and then looked unordered.
Eight hits now clear that count, and a scan of over 64 entries renews its lease before it ends. The two were measured together, in two alternating runs of three hosts each:

| `--round-trip 1ms` | Before | After |
|---|---|---|
| 300 files: lookups at a gateway | 8 to 9 | At most 2 in a test |
| ms | 84, 112, 60; 125, 94, 37 | 43, 53, 70; 70, 53, 60 |
| 5,000 files, ms | 696, 746, 616; 951, 473, 1,078 | 291, 320, 311; 613, 469, 730 |
| 1,000 files without a delay, median of 25, ms | 54 | 52 |

## Other features, with the `s3` profile

Single runs.

| Command | Before | After |
|---|---|---|
| `import` of 12,500 keys; `fsck`; `fsck --content`; `sync` | 0.7 to 1.2; 1.7; 7.5; 2.1 s | Unchanged |
| `history` of 150 versions | 0.2 s | Unchanged |
| `ls -l` of those below `.duplexfs-versions` | 8.1 s | 0.6 s: the listing answers its user's lookups for 2 s |
| `restore` of 1,250 among 12,500 keys | 17 s | 8.1 s: 128 keys at a time instead of 32 |
| Strict mode: `ls -l` of 20 files by a path of three directories | 4.4 s | 3.2 s: two requests in sequence for each directory instead of three |
| Strict mode: `tar x`, `rm -r` of 100 files | 24, 15 s | Not repeated |
| Shared opens: `tar x` of 100 files | | 0.73 s, against 0.77 s without them |

A second pass, in two alternating runs:

| Command | Before, s | After, s | Change |
|---|---|---|---|
| `fsck` of 50,000 keys | 5.9, 8.5 | 1.8, 1.7 | 64 directories at a time instead of 16, unless it compares content |
| `cmp` of a version of 256 MiB below `.duplexfs-versions` | 7.0, 7.8 | 1.6, 3.1 | Up to 12 blocks ahead for each mount, on the bulk connections. Each still has its own HEAD |
| `tac` of 11 MB | 3.4, 4.8 | 0.5, 0.6 | A descent of 256 KiB selects large blocks, and fetches 4 MiB below it |
| Strict mode: `ls -l` of 20 files by a path of four directories | 3.9, 4.0 | 2.2, 2.1 | The HEAD of a known file or marker no longer precedes or follows the listing of its prefix |
| Strict mode: `tar x` of 40 files | 8.1, 9.2 | 6.5, 5.8 | The same |
| Strict mode: `rm -r` of those | 5.9, 9.9 | 5.5, 4.9 | The same |

`bench claims --hosts 16 --stores 1 --sparse --load 0.02 --duration 12s` with and without these changes, three alternating runs: gateways 623, 585, 616 and 589, 598, 636 µs; mounts 240, 223, 235 and 234, 243, 234.

Timed once, and left as they are:

| Command | Time | Bound by |
|---|---|---|
| `import` of 100,000 keys; `sync` of them | 3.8 s; 15 s | Not examined |
| `restore` of 1,000 files; `history` of 30 versions | 3.3 s; 0.2 s | |
| A write or read of 100 bytes through a writable descriptor; with shared opens | 23 to 32 µs; 24 to 44 µs | One FUSE request |
| A random read of 4 KiB in a cold file | 19 ms | One GET |
| `mv` of many files | 22 ms each | The HEAD that finds an earlier API delete |
| SQLite: an insert; a select | 26 ms; 8 ms | 15 and 4 commits, of which 9 and 4 change a lock |
| `git add` | 16 ms for each file | 4.5 commits and 8 lookups |

## What failed

- A fixed window of 16 directories: most leases ended before their use.
- `chmod -R` delayed itself once in each directory, which then got no lease for 1 s. The change of the marker counted as a change of the entries. I first suspected a second lease of the host, which is now prevented too.
- **Any queued listing covered its files.** A tester showed that the check of a partly imported directory first imports the rest, so a lost event healed after 106 s. Now only a complete listing or a page
  covers them (45 s). My first fix missed that a compressed reply hides `More`. A scan of a fully imported directory still relies on its listing, which at 0.3 s for each request would miss 60 s from an estimated 2 million entries.
- The first test of that rule also passed without it, because the bucket scan healed the keys.
