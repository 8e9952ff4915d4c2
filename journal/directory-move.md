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

In the last flat run most workers were idle: the walk, at 256 entries per command, set the pace. Larger batches have not been measured.
The next limits are the apply loops of two shards and the one gateway that sends all its copies. Splitting the key records
of a large directory over shards would lift both limits.

Commit 1c0b18f kept four commands of a walk in flight. On an idle 32-core machine, `bench rename --flat --files 150000 --hosts 2 --stores 1
--round-trip 2ms` moved 12,200 to 14,100 files/s before it and 11,700 to 14,100 with it (three alternating runs), so it was removed.
Both used 0.63 to 0.70 ms of gateway CPU per file, so 50,000 files/s need 33 cores. In a profile 38% of that was in the one gateway
that sends the copies of a flat directory, which would need 12 cores for them alone.

The HEAD could be dropped by copying with the `COPY` metadata directive. That was rejected: such a copy loses the storage class and the
encryption settings, and carries no export id for an unknown outcome.
