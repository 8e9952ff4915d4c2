# Everyday commands, SeaweedFS and their floors

**Question.** The target is twice SeaweedFS. A row may stay below that if it is within 30% of what its durable commits and
round trips allow. Which rows are?

**Answer.** None. On a quiet machine 7 of 19 rows reach the target, and the other 12 miss both tests.

## On a quiet machine

Three alternating runs at 6df04447 with 32 cores: `bench operations --entries 2000`, `bench small-files --files 8000` and `bench large-file --size-mib 1024`.
A commit without logic took 378 µs, a FUSE request 29, and a TCP round trip 16. The disk took 2,018 MB/s. The next section explains the floors.

| Row, per second | duplexfs | SeaweedFS | Ratio | Floor | Verdict, and share of the floor's rate |
|---|---|---|---|---|---|
| `echo >>` | 329, 527, 317 | 67, 75, 58 | 4.9 | | Met |
| Cached large read, MiB | 2,931, 3,082, 2,931 | 712, 632, 606 | 4.6 | | Met |
| Repeated small read | 37,964, 41,102, 37,620 | 12,250, 12,761, 11,502 | 3.1 | | Met |
| Create in one directory | 2,465, 4,048, 3,026 | 1,121, 1,229, 956 | 2.7 | | Met |
| First small read | 24,534, 28,095, 26,445 | 11,045, 11,360, 10,507 | 2.4 | | Met |
| `find` | 32,729, 43,383, 28,740 | 14,205, 17,705, 11,445 | 2.3 | | Met |
| Cold large read, MiB | 1,300, 1,327, 1,327 | 716, 657, 629 | 2.0 | | Met |
| `tar x` | 304, 401, 255 | 168, 219, 140 | 1.8 | 960 | Missed: 32% |
| `mkdir` | 3,899, 6,201, 4,554 | 2,473, 3,005, 2,432 | 1.8 | 20,000 | Missed: 23% |
| Unlink | 11,271, 17,331, 15,732 | 9,389, 9,514, 9,697 | 1.7 | over 60,000 | Missed |
| `ls -l` of new files | 7,585, 12,820, 9,192 | 7,091, 8,129, 6,217 | 1.3 | 34,000 | Missed: 27% |
| Create + `fsync` | 4,476, 5,627, 4,968 | 4,939, 5,066, 4,884 | 1.0 | over 60,000 | Missed |
| Lock + edit + `fsync` | 3,804, 5,066, 4,476 | 4,807, 5,100, 4,843 | 0.9 | over 60,000 | Missed |
| Rename | 7,490, 7,179, 6,408 | 8,636, 7,552, 8,210 | 0.9 | over 60,000 | Missed |
| Rename across directories | 1,106, 1,281, 1,036 | 1,268, 1,440, 1,182 | 0.9 | 10,000 | Missed: 11% |
| Large write, MiB | 328, 338, 337 | 519, 479, 484 | 0.7 | 640 | Missed: 53% |
| `rm -r` | 637, 807, 523 | 1,036, 1,185, 856 | 0.6 | 2,100 | Missed: 30% |
| `du` | 7,350, 9,169, 6,210 | 13,482, 16,854, 9,681 | 0.5 | 26,000 | Missed: 28% |
| Lock handover | 881, 1,118, 817 | 5,062, 5,200, 4,585 | 0.17 | 13,000 | Missed; the peer's lock is local |

Renames and large writes are slower than at `c07ada0` and `5095ad3`, which had over 10,000 and 400 in other runs. Those builds were not run beside this one.
For the write I suspect the [bound on the disk's queue](unshrunk-sizes.md), 1 MiB for each node. That was not tested: 4 cores are the limit before it.

## On 4 busy cores

Three alternating runs at 0fc2b241 of `bench operations --entries 1000`, `bench small-files --files 3000` and
`bench large-file --size-mib 256`, and of the same under `bench/with-peer.sh seaweedfs`. Each had 4 cores of a VM with a
load average above 100. duplexfs shares them with its 3 gateways, 3 store nodes and the export.

A floor is the count of the steps that a program waits for, times their cost in a program without logic
(`go test -run '^$' -bench 'FUSE|Call|Commit' ./bench`). The counts are from `--log-requests` and the gateways' metrics.

| Step, µs | Before each of the three runs | In a calm minute |
|---|---|---|
| FUSE request | 89, 19, 26 | 18, 19, 19 |
| Query: a TCP round trip to another process | 49, 19, 23 | 22, 23, 22 |
| Commit: that, and `fdatasync` on a leader and a follower | 276, 528, 546 | 170, 153, 156 |

Rates are per second, and ratios and floors use medians.

| Row | duplexfs | SeaweedFS | Ratio | Requests, queries, commits | Floor | Verdict |
|---|---|---|---|---|---|---|
| `echo >>` | 326, 286, 285 | 47, 75, 64 | 4.5 | | | Met |
| Repeated small read | 18,222, 15,079, 14,551 | 6,042, 4,472, 6,565 | 2.5 | | | Met |
| `find` | 35,801, 27,061, 28,237 | 5,552, 13,385, 10,755 | 2.6 | | | Met |
| First small read | 6,921, 6,136, 8,082 | 2,890, 2,824, 3,005 | 2.4 | | | Met |
| Create in one directory | 1,978, 1,252, 1,685 | 343, 829, 770 | 2.2 | | | Met |
| Cached large read, MiB | 1,446, 1,317, 1,267 | 299, 631, 788 | 2.1 | | | Met |
| Large write, MiB | 213, 279, 217 | 117, 178, 231 | 1.2 | 3 copies on one disk | 250 to 390 | Undecided: 56 to 87% of the disk |
| Unlink, 64 workers | 5,266, 5,151, 5,447 | 3,543, 2,856, 3,107 | 1.7 | 2, 1, 1 | over 50,000 | Missed: CPU |
| Create + `fsync`, 64 workers | 1,820, 1,766, 1,835 | 1,407, 1,145, 1,458 | 1.3 | 5, 1, 2 | over 50,000 | Missed: CPU |
| `ls -l` of new files | 13,484, 10,030, 9,914 | 8,254, 6,698, 9,260 | 1.2 | 1, 0, 0 | 38,000 | Missed: 26% |
| `tar x` | 258, 248, 271 | 96, 215, 275 | 1.2 | 8.6, 1.15, 2.05 | 750 | Missed: 34% |
| Rename across directories, 16 hosts | 1,023, 774, 891 | 619, 1,048, 847 | 1.1 | 4.3, 3.1, up to 3.8 | 7,000 | Missed: CPU |
| Lock + edit + `fsync`, 64 workers | 1,539, 1,436, 1,428 | 1,594, 1,149, 1,464 | 1.0 | 7, 1 and a HEAD, 2 | about 50,000 | Missed: CPU |
| Rename, 64 workers | 2,305, 2,213, 1,902 | 2,305, 1,728, 2,521 | 1.0 | 3.3, 2 and a HEAD, 1 | over 50,000 | Missed: CPU |
| `mkdir`, 16 hosts | 1,299, 1,100, 1,053 | 879, 1,211, 1,155 | 1.0 | 2, 1, up to 1.9 | 15,000 | Missed: CPU |
| `du` | 12,067, 9,281, 9,292 | 5,495, 12,999, 10,044 | 0.9 | 1.3, 0, 0 | 30,000 | Missed: 31% |
| `rm -r` | 532, 430, 508 | 481, 1,051, 939 | 0.5 | 2.5, 0.05, 1.05 | 1,600 | Missed: 32% |
| Cold large read, MiB | 188, 275, 230 | 236, 475, 665 | 0.5 | | | Missed: [CPU](mount-transfers.md#the-cold-read-of-a-new-file) |
| Lock handover, 16 hosts | 947, 860, 762 | 3,493, 5,604, 6,316 | 0.15 | 2, 1, 0 | 13,000 | Missed; the peer's lock is local |

The calm minute gives the same verdicts: `du` took 71 to 86 µs for each file against a floor of 25, `rm -r` 1,020 to 1,140
against 215, and `tar x` 1,920 to 2,280 against 510. The disk took 773 to 832 MB/s from one appender, and 1,030 to 1,220 from 12 writers of chunk files, in other minutes.

**The peer does less.** `flock -n` on one SeaweedFS 4.18 mount got a lock that another mount held, so its handover is a
mutex inside each mount. `strace` of its server counted no `fsync` or `fdatasync` during 200 creates with `fsync` and their unlinks.
Twice its rate for `rm -r` would be 530 µs for each file, which is one bare commit of these runs.

## Where the time goes

**One caller.** An unlink of `rm -r` took about 790 µs under `perf record -e raw_syscalls:*`:

| Part | µs |
|---|---|
| The mount and `rm`: one reply, a `LOOKUP` and the `UNLINK` | 240 |
| The leader, until it sends the entry: two wake-ups and Raft | 120 |
| The follower: Raft 80, write and sync 140, its answer 40 | 260 |
| The leader: commit, apply, the next page and the reply | 170 |

No part is a step that could be left out. Background commits for the export add a third to the number of syncs.

**Many callers** use all 4 cores. CPU time for each operation, in µs:

| | Gateways | Mounts | Store | Commands | Log syncs | Bucket requests |
|---|---|---|---|---|---|---|
| Create + `fsync` | 860 | 260 | 320 | 2.1 | 0.9 | PUT |
| Lock + edit + `fsync` | 1,190 | 450 | 590 | 3.1 | 1.3 | 2 HEADs, PUT |
| Rename | 810 | 190 | 390 | 1.1 | 0.6 | 3 HEADs, copy, delete |
| Rename across directories | 2,670 | 400 | 990 | 3.8 | 4.9 | The same |
| `mkdir` | 920 | 170 | 220 | 1.9 | 2.3 | PUT |
| Lock handover | 860 | 340 | 0 | 2.0 | 3.9 | None |

With `--export-delay 20s` the first three rows still cost the gateways 770, 1,150 and 610 µs, so the export is not the cause. In their profiles no function
exceeds 3%. I looked for one step to remove, and found none. **Not explained:** 32 cores give under three times the creates of these 4, and little more renames across directories. Something else limits them there.
