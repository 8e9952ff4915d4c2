# The gateways on the way to the peak

At 0.5x the gateways used 240 µs for each file call, and 1x allows 160. **That budget is missed.** The changes below save 5 to 9%. No run reached more than
0.25x of the whole mix: they had 6 cores of a machine with a load average of 50 to 200, and hosts that bypass FUSE.

## Where the CPU goes

The whole mix at 0.12x, seconds 19 to 75, in percent. Raft's share falls with the load: it was 10 in a saturated run at 0.25x.

| Lookups with their sockets | Raft and its log | Applying | Other calls of hosts | Scheduler | Exports | Imports with the queue | Checks | Flushes, Pebble | Collector | Downloads |
|---|---|---|---|---|---|---|---|---|---|---|
| 24 | 18 | 14 | 9 | 8 | 6 | 7 | 4 | 4 | 3 | 2 |

Across those, system calls are about a quarter and allocation a tenth. No function of the product has more than 3%. The profile is one of cache misses: a map access takes 1.2 µs.

## Method

Two clusters side by side differed by up to 70% for reasons of the machine. So each comparison ran in *one* cluster, with `--product-binary` naming a script that gives each of
the three gateways its own build, at `--uniform-keys --load 0.12`. The builds rotate through the gateways in three runs. What remains is the uneven share of the queue, about 2%.

## Changes

| Change | Gain by itself |
|---|---|
| The heap in huge pages, by advice at the start | 41.1 against 43.7 CPU seconds, or 6%; better in each of three runs. A random access in 512 MiB takes 190 instead of 290 ns. An idle gateway has 31 instead of 15 MiB |
| A bucket request without a context, a timer or `http.ReadResponse` | 60 instead of 77 µs in the profile of one run, or 2 to 3% of a gateway. The total did not resolve it |
| An overlay without pointers | Marking 300,000 rows: 44 ms of CPU before, none now, and up to 19 ms if a third of the partitions were scanned. With the next row, no measurable change of the total at 0.12x |
| The entry of a lookup on the stack | Entries were 11% of the allocated bytes. Allocations in all fell by about 4% |
| The index of the disk cache without an allocation for each entry | Not measured. A full one had over a million objects |
| Followers copy writes without a second hash table; fewer goroutines, with one growth of the stack; no plan for a handover without a waiter | Not measured alone. They were 1.0, 1.4 and 0.4% of the profile |
| A watch of an entry that is already on its way to the disk waits for no further sync | Not measured |

A create with its save and export, at 1,500 a second, cost 1,621, 1,519 and 1,579 µs at the start, and 1,572, 1,492 and 1,413 afterwards, in alternating runs at a load average of 200.
That includes the changes of others to RPC and lookups. Its budget of 950 µs is missed.

An earlier attempt with `MADV_COLLAPSE` had reached 60% of the heap and gained 1 to 2%. The advice covers 87% of the process and copies nothing.

**A bug on the way.** The first version advised the range of `make([]byte, 3<<30)`. The runtime clears *all* of an allocation that begins in used memory, so now and then a node started
with 3 GiB resident. A peak in `bench idle` showed it. Two attempts at a test passed with the bug, because the freed memory must be adjacent and not yet returned to the kernel.

| Not kept | Reason |
|---|---|
| A profile-guided build | 12.0 and 12.3 CPU seconds against 11.7 to 11.8 in two runs, and a cold build takes 2 minutes longer |
| Code in huge pages | The kernel already maps 90% of it so |
| One commit for a save with a retained copy | Under 2% of the saves make one |
| One record for a clean file, bodies in their own row, a decoder for the queue | Each is about 1% of the mix by the profile. Not built |

## A store with latency

With `--store-profile s3`, cached reads had a p99 of 19.7 ms at 0.3x.

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| After each import of a popular document, all its readers wait for one GET. Only the first counts as a miss | 2,500 reads and 1,500 overwrites a second: 11,395 lookups waited, for 10,912 GETs. The difference is 1.8% of the cached reads | The import downloads the new version if the previous one was read twice | 9,661 waited, for 11,041 GETs |
| The disk cache took 512 writes a second, and a gateway at 1x evicts about 1,500 ranges | With 2,048 a second, one gateway with a third of 1x still dropped 4,741 writes in 34 s | Replaced versions stay off the disk, and unread ones yield | None dropped, but in a run with fewer saves and overwrites |

The machine was too noisy for a p99 of either. A read that the disk cache answers still takes two calls: 10% of the cached reads in that run.

No limit of concurrency was reached. One gateway with a third of the saves, renames, unlinks, reads and overwrites of 1x had lags with a p99 of 0.62 s and 2.7 s (limits: 1 s and 3 s).
Three gateways with all 4,500 overwrites a second and 3,000 new keys had 2.6 s.

## The popular lock

1x needs a cycle of 5.26 ms. A trace of 1,843 cycles on saturated cores, with syncs of 1.3 ms, in ms after the save has reached the leader:

| | p10 | p50 | Mean | p90 |
|---|---|---|---|---|
| Two replicas have answered the holder | 0.9 | 1.7 | 2.6 | 5.1 |
| The next holder has its offer | 0.9 | 1.7 | 3.2 | 6.7 |
| The next holder's save arrives | 1.9 | 3.5 | 5.4 | 10.7 |

So the protocol allows 500 cycles a second, and the wait for processors and the disk decides. With FUSE the hosts' half grows. The lock is at its limit at 1x on a full machine.

## The bill

Batches of 0.5 s instead of 0.4 s save 74 imports a second at 1x, or $35 a day, and an import that replaces the check of its name $12. That leaves about $3,050, so **$3,000 is missed**.
All three figures are computed. An export delay of 0.45 s would save $48 more, but takes 0.2 s of the 0.4 s that remain below the limit of the lag.

That computation had omitted some requests. A build that counted each by its caller found these:

| Request | Rate | Change |
|---|---|---|
| A listing for each temporary name in a directory whose listing was queued. Its rename did not replace the state "absent" | 40/s at 0.12x | One HEAD |
| A listing when a writer's HEAD found an export whose outcome was not recorded yet | 11/s at 0.12x | None, if the export's reply has arrived |
| A listing for each directory that a distant host used | 225/s at 0.06x | [A page of one name](path-resolution.md): 53/s |
| Full checks of names on a busy gateway | 49/s for 3 gateways | None above 10,000 queued names |

Seconds 40 to 160 of one run at 1x, with hosts that bypass FUSE, one store node on tmpfs and all but the last change, cost **$3,025 a day**. That run was overloaded,
609,000 of its actions failed and the queue fell behind, so the real figure is higher: an estimated $3,100. **$3,000 is still missed.**

| Requests | Per second | Dollars a day |
|---|---|---|
| PUT and COPY | 3,160 | 1,365 |
| Listings for the versions that an import has skipped | 2,006 | 867 |
| Other listings: listed directories 212, the scan 112, others 69 | 393 | 170 |
| HEAD | 13,130 | 454 |
| GET | 2,089 | 72 |
| SQS | 2,675 | 92 |

What remains would use up the margins of both lags: an export delay of 0.4 s, batches of 0.7 s and checks after 50 s would together save an estimated $110.

## Faults

`bench failover --hosts 24` kills a gateway. No file or object operation failed in any run. The slowest may take 1.5 s.

| Load, store profile | Load average of the machine | Slowest action, s |
|---|---|---|
| 0.08x, `local` | 140 | 1.17 |
| 0.08x, `s3` | 350 to 620 | **7.7**. Calls were slow for 8 s after the kill. Starvation is likely, but was not traced |
| 0.06x, `s3`, twice | 160 to 230 | 1.39 and 1.39; 1.90 for the build before these changes, in between |

Three runs of `verify` after these changes had 98,363 operations, 34 faults and no violation.
