# What the fixes of each cluster version cost

## Version 4

`docs/performance.md` has the standard run. The release closes bugs and was not tuned, and I had expected the staged drafts, guards, permission records and
retained copies to make it slower. At 0.1x the mount's CPU fell by 17% and the gateway's by 10%, but the store's and the generator's also fell by 8 to 10%, so part of that is
a less busy machine. The likely causes are deletions: the read of `/proc/PID/maps` at each writable open, the readers' logs, the first-write report and the three confirming HEADs of each
export (213,000 HEADs a run fell to 178,000). No change was timed by itself. The price hardly moved, because listings are 78% of it.

## Version 3

Three alternating runs of `bench claims --hosts 400 --sparse --load 0.2 --duration 15s`
and `bench small-files --files 8000`. No claims run had a violation or a failed operation. That workload also checks that only the racing edits leave conflict copies.

| Median (range) | `02de6a0` | `5639853` |
|---|---|---|
| Save p99, ms | 6.6 (6.2 to 9.8) | 16.8 (11.7 to 20.2) |
| `stat` p99, ms | 5.2 (5.1 to 6.4) | 13.4 (9.9 to 16.6) |
| Gateway CPU per file operation, µs | 453 (445 to 465) | 527 (521 to 538) |
| Mount CPU per file operation, µs | 420 (408 to 478) | 904 (888 to 912) |
| HEAD and LIST requests per PUT | 1.15 (1.15 to 1.15) | 2.46 (2.46 to 2.48) |
| Price of bucket requests, dollars a day | 449 (447 to 450) | 1,686 (1,677 to 1,689) |
| Create + fsync per second | 4,750 (4,590 to 4,770) | 4,350 (4,300 to 4,470) |
| Lock + edit + fsync per second | 5,520 (5,520 to 5,760) | 4,290 (4,110 to 4,390) |
| Renames per second | 11,050 (10,970 to 11,200) | 6,760 (6,310 to 7,370) |
| First opens + reads per second | 28,700 (26,900 to 29,600) | 21,200 (20,900 to 21,300) |
| Repeated opens + reads per second | 46,200 (44,600 to 46,900) | 29,400 (29,400 to 30,300) |
| Unlinks per second | 19,300 (18,800 to 19,400) | 16,300 (14,400 to 16,700) |

Nearly all of the higher price is for listings: the import of an object without file attributes lists its versions, to keep the permissions of any that it skips.
