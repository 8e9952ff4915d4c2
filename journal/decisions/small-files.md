# Small files against SeaweedFS: twice as fast is missed

`bench small-files --files 8000` (4 mounts, 64 workers, 16 KiB) on a quiet 32-core machine, three alternating runs, per second. The first run of 0700cb2 met
contention on the machine's host. SeaweedFS 4.18 has one node and one copy.

| | 0700cb2 | a4aab79 | SeaweedFS | Ratio of medians |
|---|---|---|---|---|
| Create + `fsync` | 4,752, 5,289, 5,317 | 4,603, 1,936, 4,036 | 5,164, 5,216, 5,019 | 0.8 |
| Lock + edit + `fsync` | 4,254, 5,401, 5,571 | 5,347, 5,509, 5,668 | 5,117, 5,260, 5,310 | 1.0 |
| Rename | 9,702, 11,234, 12,196 | 10,568, 11,775, 10,858 | 8,781, 8,749, 8,575 | 1.2 |
| First open + read | 18,343, 23,864, 24,016 | 28,585, 30,338, 26,445 | 11,703, 11,760, 11,353 | 2.4 |

The creates of a4aab79 had a p99 of up to 324 ms. Local runs with that tail showed seconds of delay by the [throttle of busy hosts](host-fairness.md),
which c38499c narrowed afterwards. Before the throttle existed (a5179d4) the rates were 4,867, 5,169 and 5,172.

## The limit

One profile of the whole benchmark, on a loaded machine, had 43 s of CPU in the gateways, 25 s in the store and 24 s in the mounts. The timed phases share the
machine and its disk with the export of each change to three more replicas, and with its event. In a gateway, mount calls take 25% and the export workers 12%, and
replication with its appliers about 35%. No function outside the kernel's scheduler exceeds 4%.

| Tried (cee550a, three runs each) | Edits | Renames |
|---|---|---|
| Defaults | 4,834, 5,745, 5,687 | 10,180, 11,426, 11,363 |
| 12 processors for every process, without the governors | 4,888, 5,748, 5,761 | 8,833, 11,622, 11,738 |
| All data on tmpfs, as a bound for any work on the log | 6,483, 7,129, 7,527 | 12,580, 14,062, 14,518 |

So even without a disk the ratios would be 1.4 and 1.6. No redesign of the commit or the export was tried for this comparison.

## Steps removed

Neither changed the rates measurably.

- The lookup before an exclusive create: one of its three calls ([lookup-intents.md](lookup-intents.md)).
- A file that was opened for writing kept the pages of earlier readers, and every lock and unlock of that process invalidated them again. That was 8% of the mounts' CPU.
