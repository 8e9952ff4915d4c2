# One busy directory

## Capacity: no stripes

The study estimated that 15,000 files/s in one directory need stripes, from 3,200 µs for a file that is imported and then claimed. Imports from events have changed the first half.

`bench hot-spot --kind directory --hosts 2 --stores 1 --sparse --documents 3000 --action-rates put_new=5000,stat=100,put_overwrite=30 --duration 15s`, one run on 4 shared cores:

| Part | µs per PUT | Cores at 15,000/s (computed) |
|---|---|---|
| The applier of the directory's shard, the only serial stage | 19 | 0.3 |
| Its whole gateway | 86 | 1.3 |
| All three gateways | 152 | 2.3 |

PUTs were visible with a p99 of 0.67 s. Four cores cannot generate 15,000/s, so that rate is computed, not run. Stripes were not built. Claiming 15,000 files a second by rename
is another matter: each costs a copy and a delete, and no change here makes that possible.

On a quiet 32-core machine at `6df04447`, one run of 40 s with `put_new=15000` then had 15,054 PUT/s. They were visible
with a p99 of 387 ms, and `stat` had a p99 of 6.2 ms, within all limits.

## Isolation

A directory whose imports need requests, and fall behind, delayed all others in three ways.

| Mechanism | Change |
|---|---|
| Its imports filled the 1,024 workers and their FIFO queue | A directory has at most 768 jobs in the pool |
| Its events timed out, held the consumer's handlers for 2 s, and halved their number | Once an import has waited 1 s, its directory's events are refused at once, and return after 10 s. Only timeouts in more than 5 directories lower the limit. |
| Its events were most of the sample for the feed's lag | Events that the queue first delivered within 10 s count once for each directory |

Counting every event once for each directory was rejected. With a backlog in the queue itself, canaries can overtake it, and the late events of one directory are then the only sign that those of others are buried too.

With the HEADs of 6,000 keys of one directory held, a PUT elsewhere was visible after 31 s before, once the feed was stale and the lookup asked the bucket. Now it takes 0.11 to 0.16 s. One run each, with all three changes; they were not measured alone.

## A lag for each directory

After 30 s of backlog the directory's whole shard was stale. Its other directories checked the bucket, and no host on
any shard got a page or a renewal of its directory leases.

An event that the queue delivered in time and that is over 30 s old now counts for its directory alone. Gateways share
up to 8 such prefixes through the sender of canaries, as they share the lags of shards. A further one makes its shard
stale, as before. The stale directory is the deepest existing one on the prefix, since that is where a host would miss a
name. Its ancestors are not, because the root is on every path.

With the imports of one directory held for 45 s, 200 lookups in another directory of the same shard sent 201 HEADs
before, and fewer than 100 now (`TestOnlyTheDirectoryWithAnImportBacklogChecksTheBucket`). Without a backlog a lookup
pays one atomic load.

At first a lookup resolved the late prefixes itself, and took every directory for stale if that failed. Behind a shard
without a quorum it does fail, so a listing of the root failed too: `TestShardThatRegainsItsQuorumServesNoOutdatedContent`
caught that in 2 of 3 runs. A background task now resolves them.

## Not covered

- Refused events stay in flight, of which Amazon SQS permits 120,000.
- If the backlog is due to CPU, the gateway receives no events until it has shrunk.
