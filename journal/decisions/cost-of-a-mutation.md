# The cost of a mutation and its export

At af914e5 a create with its save and export cost about 2,200 µs on three gateways, a locked edit 3,100 and a replace 3,900. The budget is 950.
**It is missed:** a create now costs 1,330 to 1,570 µs at 1,500 a second, including its lookups. A third of that is the calls of hosts.
The binary before these changes (311cb79) took 1,700 µs in one run of the same benchmark, so the figure of 2,200 is not comparable.

Figures are from `bench claims --in-process-hosts 200 --stores 1 --sparse --action-rates ...`, which bypasses FUSE, in runs of 12 to 50 s on 5 cores of a
machine with a load average of 40 to 150. Counts repeat within 5%. The CPU time of one binary varied by 15% between runs, and a slow disk made some
p99 figures seconds long, so only pairs of runs mean anything. *Mix* is 450 edits, 360 creates, and 180 each of replaces, renames and unlinks a second.

## Kept

| Change | Measured alone | Before | After |
|---|---|---|---|
| Paced rounds | Mix, 2 alternating pairs: syncs/s; frames/s | 2,900, 2,970; 5,070, 4,990 | 1,430, 1,440; 2,080, 2,130 |
| | µs per action; save p50 and p99, ms | 2,040, 2,060; 4.0, 4.5 and 25, 26 | 1,880, 1,940; 5.4, 6.0 and 20, 21 |
| Rounds that stay aligned | 1,500 creates/s: syncs/s; µs; save p99, ms | 1,320; 1,364; 21 | 1,030, 1,020; 1,354, 1,326; 19, 16 |
| Times of directories in batches | 3,000 new keys/s with a HEAD and a LIST each, 1 pair: commands/s; allocations/s; µs | 380; 888,000; 374 | 308; 779,000; 357 |
| Filters of absent keys | Pebble lookups of absent keys per 1,000 file operations, at 0.1x before and 0.13x after | 1,270 | 180 |
| Those filters, with the packed overlay and read cache | `BenchmarkImports`, side by side, user µs | 10.8, 11.6 | 8.6, 9.1 |
| Overlay of 96 MiB | See below | | |
| The changes under "Tails"; scans that skip rows which were created and deleted in memory | Not measured. The machine was too noisy for a p99. | | |

### Pacing

3,530 commands a second had made 3,360 syncs. A busy node now starts a round every 4 ms. Two kinds of command are exempt, because their latency is a throughput:

- A save or unlock that a waiter needs. With about 190 edits/s of one document among 950, and 300 creates/s, the whole edit had a p50 of 10 and 11 ms and a p99 of 39 and 268 ms.
  311cb79, which also lacks the later changes to lookups, had 19 and 23 ms, and 516 and 1,245 ms.
- The mutations of a host that has made more than 8 without a pause. The gateway cannot tell a loop from many independent callers, so a few very busy hosts get no pacing.

The first version counted the wait for a lock as a pause, and paced the messages of an urgent rename. `bench operations` then had 436 lock handovers/s against 997 without pacing,
and 837 renames across directories against 1,473. With both fixed, two pairs gave 903 and 662 against 760 and 907, and 1,423 and 1,156 against 1,293 and 1,723.
`bench small-files`, with and without pacing in two pairs: 2,600 and 2,940 creates/s against 2,260 and 2,600; 6,920 and 5,150 unlinks/s against 5,990 and 7,990. That is within the noise.

A node could already start its round early when a peer's frame arrived, but hardly any sync was shared: in the next round its own timer raced that peer's frame. It now waits 1 ms longer after it has joined.

### Times of directories

The plan was to keep the times only on the directory's own shard, and to ask that shard at a `stat`. The kernel serves `stat` from the attributes that a path walk has fetched,
so every lookup of a cold directory would need that call: more calls than there are new keys. The times are therefore still pushed to the parent's shard.

A list of pending directories with a row each would need 4 row writes per key instead of 5. A *dirty set* has one row per log entry, and one message per pair of shards every 500 ms. Two rows per key remain,
the directory's record and its entry. Dropping the first would need confirmations, and another source of increasing times. It would save an estimated 15 µs per new key.

### State

At 0.1x, 7,600 of the 8,200 lookups a second that reached Pebble found nothing. Pebble has filters, but searches its memtables and opens each level first.
A filter of all keys does not fit for 2 billion objects, so each table has its own, within an eighth of the cache. The tables of short-lived rows are small enough.

The overlay was scaled down with the load, to 0.05x, one run each. The rates are scaled back to one node at 1x.

| Overlay at 1x | Rows/s flushed | MB/s flushed | Flushes' share of CPU, without compactions |
|---|---|---|---|
| 32 MiB | 99,000 | 27 | 6.8% |
| 64 MiB | 81,000 | 19 | 3.3% |
| 128 MiB | 69,000 | 15 | 3.0% |

The shares overstate the fixed cost of a flush, since each had a twentieth of the rows.

### Tails

| Cause | Evidence | Change |
|---|---|---|
| Reads waited for the applier | At a saturating 0.13x, 0.6% of the reads waited over 3 ms for their shard's lock. Updates held it that long 10 times a second. | Commands write to a private overlay. A read that is preempted can still delay a publication, and with it other reads: 5 times a second in that run. |
| All partitions flushed together | Seen in the store: 0.7 core seconds within 0.2 s | One at a time, yielding every 256 rows |
| Garbage collection | Marking takes 30 to 110 ms, after each 224 MiB of allocations, which would be every 0.8 s at 0.5x | 224 MiB for each used core, up to 4 |
| Removal of segments | By reading: about 8 directory syncs before the responses of one batch | After the responses, and one at a time while batches wait |

No leadership changed during these runs.

## Not kept, or not built

| Design | Result |
|---|---|
| The heap in huge pages, by `MADV_COLLAPSE` of resident ranges | 1% and 2% in two pairs side by side, with 60% of the process in huge pages. Not worth page faults that wait for a collapse. |
| Bodies in their own row | Not built. Encoding entries, and copying their bodies on followers, are 2 to 3% of the mix, and the row would add a write and a delete to each save. Without any body, an earlier ablation had gained nothing (2,190 to 2,210 µs against 2,080 to 2,340). |
| Fewer HEADs | Each serves a promise: a writer's base, the tags that an export inherits, a delete before a rename, the owner of a delete marker. Reusing the writer's HEAD for its export would lose tags that were set in between. |
| A parser for responses instead of `net/http` | Not built. Parsing was 2.2% of a gateway at 0.13x, and about half would remain. |

## What remains

A create at 1,500 a second, before the alignment of rounds, in percent: calls of hosts 31, Raft rounds with frames and syncs 24, applying 17, the export 11, the scheduler 8, flushes 3, collection 3.
The number of rounds hardly grows from there with the rate. At the peak of 4,600 mutations a second that puts a create near 1,100 µs, by extrapolation. No run reached that rate.
