# The speed of a directory move

The target is 3 million files in 60 s on separate machines, and in 150 s on one. Each file needs a HEAD, a copy and a share of a batched
delete, and causes two events. In the gateway it changes two key records three times each, and one entry, on every replica.

## Measurement

4 gateways and 4 store nodes on separate 8-core machines, 3 replicas, `local` store profile. Each figure is from a single run.

- **Tree:** 3 million generated objects in 300,000 directories. `duplexfs import claims`, then `mv`, then `duplexfs drain`. No other load.
- **Flat:** `duplexfs bench rename --flat --files 500000`, with 1,000 API writes/s, and every write checked.

| Design, cumulative | Tree | Flat |
|---|---|---|
| The walk marks keys far ahead of the copies | 15,000 files/s in a 5 s sample | not run |
| The walk prefetches records, and waits for every shard that it marks | 157 s, 19,000/s | 7,500/s |
| Marks come from events; 2,048 workers instead of 1,024 | 134 s, 22,400/s | 6,400/s |
| 8,192 idle bucket connections instead of 1,024 | not run | 13,900/s |

`rename` returned in 47 to 65 ms for the tree, including the start of `mv`, and in 25 to 28 ms for the flat directory. In the last flat
run, other documents crossed in 352 ms (export) and 136 ms (import) at p99. Importing the tree ran at 211,000 to 226,000 keys/s in 4 runs.

## What the profiles showed

- Point lookups in Pebble took 30% of gateway CPU, inside each shard's single apply loop. One scan per directory at walk time brought
  them to 7%. That works only if the walk stays close to the copies, so that the records are still cached.
- With a paced walk, the leader scanned the mark index many times a second, and skipping its deleted rows took 10%. Marks now reach the
  scheduler as events. The index is scanned only after a leader change or an overflow.
- More workers than idle connections closed and reopened connections until a gateway had no ephemeral port left.

## What failed

- The first pacing sampled one shard per batch and doubled its limit whenever it waited for 2 s. The backlog still reached 2 million marks.
- Storing an entry's object reference once, and reading entries in batches, could not be measured alone. On the shared machine the four
  variants all fell between 870 and 1,370 µs of gateway CPU per file, in no consistent order.

## The target is missed

The tree needs about 0.85 ms of gateway CPU per file, spread over the export workers (22%), the state machines (22%), compaction and flushes (19%) and
allocation. At that cost 60 s needs about 9 such gateways, which was not run. The one-machine figure was not measured on an idle machine.

In the last flat run most workers were idle: the walk, at 256 entries per command, set the pace.

Commit 1c0b18f kept four commands of a walk in flight. On an idle 32-core machine, `bench rename --flat --files 150000 --hosts 2 --stores 1
--round-trip 2ms` moved 12,200 to 14,100 files/s before it and 11,700 to 14,100 with it (three alternating runs), so it was removed.
Both used 0.63 to 0.70 ms of gateway CPU per file, so 50,000 files/s need 33 cores. In a profile 38% of that was in the one gateway
that sends the copies of a flat directory, which would need 12 cores for them alone.

## Copies through other gateways

Three limits were near 15,000 files/s for a flat directory with a round trip of 2 ms, so they were lifted together, and none was measured alone.

| Limit | Change | Cost |
|---|---|---|
| One gateway sent each HEAD and copy | A shard with 2,048 queued moves sends batches of 64 copies to its peers (`reconcile/peercopy`) | The loss of a peer blocks up to 1,024 keys for up to 25 s |
| The walk marked 256 entries per commit | 4,096 within a large directory | Longer pauses for other commands of the shard |
| 2,048 workers, reached after 4.4 s | Up to 8,192 while moves take under 250 ms, and faster growth until the first `SlowDown` | Memory and CPU, below |

The leader keeps the intent and the outcome, so the key table and its simulation are unchanged. The time of each intent is converted to the peer's boot clock, erring
early, so a paused leader or peer cannot send a write that is still valid. Splitting the key records over shards was rejected: each entry would still change on one shard.

An idle 32-core machine, `bench rename --flat --files 150000 --hosts 2 --stores 1 --round-trip 2ms`, three alternating runs. The threshold for growth was then 500 ms.

| | ee98c2a | 689bcd1 |
|---|---|---|
| Files per second | 13,000, 13,100, 13,800 | 15,800, 16,500, 13,900 |
| Gateway CPU per file, ms | 0.62 to 0.67 | 0.77 to 0.82 |
| Peak gateway memory, MiB | 641 to 687 | 887 to 932 |
| Export of other documents p99, ms | 315 to 369 | 516 to 725 |

One machine cannot show more: in later goroutine dumps most workers waited for its single store node. The tree had the same CPU per file, and no difference in speed beyond the noise of a busy machine.
Under `--prefix-write-rate 3500`, 50,000 files moved at 1,520/s with 50,718 copies before, and at 1,540/s with 52,370 after (one run each).

**The roofline of a flat directory is 20,000 to 30,000 files/s**, or 100 to 150 s for 3 million. Its two shards spent 58 to 76 µs per file in their appliers, and the
directory's home has more than half of that: the walk, the entry, the release, and the intent and outcome of the delete. 60 s would permit 20 µs. Prefetching the
absent entries and last imports that each export reads gained nothing, and was dropped. Followers run most of these commands themselves, which wastes CPU but does not bound the rate.

The HEAD could be dropped by copying with the `COPY` metadata directive. That was rejected: such a copy loses the storage class and the
encryption settings, and carries no export id for an unknown outcome.
