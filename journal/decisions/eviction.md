# Eviction

## Problem

Nothing was ever evicted. A file has about 580 bytes of rows, so at 1x each replica grew by about 300 GB a day, and a bucket of 2 billion objects would need 1.2 TB.
Inode numbers, times, permissions, locks, open descriptors and NFS file handles must survive whatever bounds that.

## The rule

**Eviction changes where a row is stored, and never what a command or a query observes.** It lies below the state machines, as virtual memory lies below a program.

- A leader uploads unused rows of one table as a *page* of up to 32 KiB, and a command replaces them by one index row with a 16-bit fingerprint of each key.
- A query reads through the page, from a cache or the bucket. It changes no state, so `ls -R`, `fsck` and `recover` push nothing out.
- A command that touches an evicted row is rolled back on every replica. The leader commits a load of those rows, and proposes the command again.
- A key without a matching fingerprint is absent without any request. So a new key in an evicted directory costs no page of its neighbours.
- The index is a paged table too. It is 1.2% of the rows, which would otherwise grow by 3.6 GB a day.

## Races

| During an eviction | Outcome |
|---|---|
| A lookup | It reads the resident row before the command, and the same bytes from the page after it. An object is deleted 10 s after its last reference; a slower reader finds it gone, sees that the index has changed, and starts again |
| A save, rename, import or chmod of a selected row | The reservation raises a write barrier over the range, and the leader then reads the rows again. A later write records its key there, so the rows stay and the object is deleted |
| A create in the range | The new row stays resident inside the range of the page. Scans merge the two |
| A lock | The leader asks the pin rules again after the reservation. After a later lock, the unlock only waits for a load |
| A move, a late or a duplicated event | They are commands and messages like any other. A delivery stops at its first message with a fault, keeps the earlier ones, and continues after the load |
| A load of a page that is being merged | The fingerprints of the replaced page differ, so the merge is refused |
| A leader change | Objects are reserved for one term before their upload. The next leader deletes those that no page refers to, and a late command of the former one is refused |
| A repeated command | Its reservation has ended. A repeated load finds the fingerprint cleared |
| A command that needs several loads | It holds the generation of its uses, so its rows are not evicted in between |

A handler runs on after a fault as if the rows were absent, and the attempt is then discarded. A batch of 256 imports thus finds its pages in one attempt, instead of in 256.

## Options

| Option | Result |
|---|---|
| Drop the rows, and import again. Inode numbers from a hash of the key | Not built. Hardly any row can be reproduced: a file that was renamed into place has the number of its temporary name; ctime, and the mtime of an import into a listed directory, exist nowhere else; permissions are inherited at the time of the import; revisions would start again under handles that remember them. 2 billion hashes of 51 bits have about 900 collisions. Each directory would need a stub for NFS, which is a tenth of the state of the claims |
| Store a directory's rows in the bucket, lower its coverage, and drop its events | Not built. A rename moves only imported keys, so each ancestor would have to lose `CoverageSubtree` first, across shards and against prepared renames. The rename of a tree above the limit would never find it complete. The mtime of an evicted directory would stop following its entries, which NFS clients rely on |
| **Pages of rows** | No rule changes. The price: events of evicted directories are still imported, and the pages are state that the bucket must keep |
| Load a page for each read | Each cold `stat` would write 100 rows to the log, and the periodic permission check would rewrite all state |
| Many pages in one object | Not built. It would save up to 95% of the PUTs, and need reference counts, which are a table that grows too, and compaction |
| A stored counter of the size | A read before each write and one more row for each command, on every replica. The leader scans instead, and follows the paged tables from then on |

A small group of rows is merged into the next page, which is rewritten. With random names that is a GET and a PUT for each new claim, about $470 a day at 1x, or for each key of a flat directory
once that is far larger than the limit. Names in time order need no merge. Pages that overlap, as in a tiered LSM tree, would bound that cost.

## What stays resident

Pinning is not needed for a right answer. It limits the damage of a lost page to that of a recovery, and keeps the end of a lease independent of the bucket: unexported changes, locked files,
extended attributes, hard links, conflict copies, FIFOs and sockets, saves within their race window, tombstones, and the record of a directory with a resident entry.

## Found on the way

- **The first version made replicas diverge during a rolling upgrade.** The command compared a digest of the rows' bytes, and two builds encode one record differently. A tester found it with a limit of 1 KiB;
  the explorer has one replica and could not. The write barrier uses only keys. One constraint remains: a build that reads other rows for the same command would fault differently, so such a change needs a
  new cluster version. Followers that read through pages while they apply would lift it, at the price of a bucket request inside the apply loop.
- In the end-to-end suite under a limit of 1 KiB, a proxy's maintenance page with status 200 counted as a corrupt page. A response now needs the requested version id, and an absence needs a listing.
- `recover` keeps the records of saves within their race window, and dropped the evicted ones. They are now pinned.
- A command that evicts rows of the index and others would fault on a page that it has just created, for ever. One batch has only one kind.

## Measurement

`bench eviction --state-limit 16MiB --stores 1`, one run on 3 busy cores. Hosts list, stat and read claims, while services write random names to one flat directory and add documents to earlier claims.

| | |
|---|---|
| Files, and their rows | 343,296; 160 MiB |
| Greatest resident size at each multiple of the limit, MiB | 13.7, 14.2, 14.3, 14.2, 14.2, 14.2, 14.3, 14.3, 14.3, 14.3 |
| Median visit of a claim, ms | 116 the first time, while the state grows; 46 for the revisits afterwards |
| Pages written | 36,357 PUTs in all, of which about three quarters were later replaced |
| Changed inode numbers, permissions or times in 2,000 revisited claims | 0 |

`BenchmarkResidentLookup`, on the same cores: a query costs 20 ns more below half of the limit, and 250 ns more once uses are recorded. It allocates once, as before. The claims workload was not measured alone.

## Checks

- The explorer runs each seed with and without evictions at random steps, among them late and repeated ones, and compares every row at the end.
- A model test compares scans, writes and interrupted deliveries with a plain store.
- `verify` with a limit of 1 KiB, sweeps of 15 ms and a page cache of 20 KB, before the write barrier: 5 runs, 58,997 operations, no violation.
- With the barrier, one `verify --upgrade-binary` run under that limit: 19,865 operations, no violation.

## Lost events

The scan omits an evicted directory, so a lost event there heals 40 s after a host has listed it (`TestListingOfAnEvictedDirectoryHealsALostEventBelowARenamedOne`). `verify` counts its 60 s from the end of the load, but
first lists the tree once its probes are exported. `verify --seed 4101 --gateways 3 --idle-time 0s --duration 45s` once failed P3 for such a key. An unknown outcome probably delayed that listing by 15 s or more;
the history does not have its time. The checker is unchanged.
