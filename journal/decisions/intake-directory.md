# One flat intake directory

The target is 15,000 PUT/s into one directory, while 400 hosts list it and claim its files by rename. **It is missed:** one shard imports
at that rate ([sync-batching.md](sync-batching.md)), but passes about 4,000 claims a second beside 10,000 imports.

## The workload

In `bench intake` each host lists the whole directory once a second, and renames the files whose number selects it into its own directory.
Two hosts compete for one file in 19. Random choices were rejected by calculation: the kernel runs one rename between directories at a time
on each mount, so a listing is stale for most of a second, and most choices would collide. At the target the hosts read about 5 million names a second.

## Listings

A page used to end before each entry whose rename was in progress, each host scanned for itself, and an entry carried a whole `stat` that `readdir` discards.
Now the leader scans past busy entries, waits for them together, and drops those that have left. Requests that arrive during a scan share the next one, so no
answer is older than its request. A page has up to 65,536 names and is compressed once. Shared scans are spaced by 8 µs per entry.

`bench intake --hosts 200 --rate 3000 --duration 8s --stores 1 --round-trip 2ms` on an overloaded machine, one run each. The second also has unrelated changes to replication.

| | 2e0c262 | cd28295 |
|---|---|---|
| Gateway CPU, s | 63 | 42 |
| Listing p50 / p99, ms | 354 / 2,490 | 107 / 250 |
| PUT to claim p99, ms | 5,865 | 2,408 |

These parts were not measured alone, except one step: a scan sorts only the pending writes of its own table, parses only the header of an entry, and is
spaced by 8 µs instead of 5. That cut scans from 0.71 to 0.25 s in a 3 s profile. The cost of spacing is latency: up to 0.1 s for 13,000 names.

## The limit of one shard

An idle 32-core machine, 689bcd1, `bench intake --hosts 400 --rate 10000 --duration 6s --stores 1 --round-trip 2ms`, three runs without a violation:

| | |
|---|---|
| PUT to first listing p99 | 0.61 to 0.94 s |
| Claims per second during the load | 3,200 to 4,500 |
| Rename p50 | 70 to 75 ms |
| The backlog ends after | 9.3 to 10.7 s |

Two limits apply.

- **The shard's lock.** A file takes six steps on the directory's shard: the import, both halves of the rename, the release, and the intent and outcome of the
  delete. At 6,000 imports and 3,300 claims a second, that gateway's appliers ran for 0.6 s and waited for readers for 0.3 s of each second, of which other shards
  had about 0.2 s. That is roughly 150 µs per file, or 7,000 files a second, and the target permits 67 µs. The profile is flat: a third is lookups in hash tables.
- **One rename at a time on a mount.** 400 hosts need a rename within 26 ms. It takes three commits, which took 12 ms each under this load.

Batching cannot remove either, since imports and deletes already share commands. Splitting a directory over shards would lift the first, and was not built:
entries, locks, hard links and read leases all assume one home. Several intake directories should scale, since each has its own shard; that was not measured.
