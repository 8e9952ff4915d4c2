# Where a large move spends its time

The aims are 90 s for 3 million files with a gateway killed, and a p99 of 2 s for other PUTs. Nothing here made a move faster.

`bench rename --hosts 2 --stores 1 --write-rate 100`, one run each, on 4 cores of a machine with a load average of 50 to 170.
Only the counts and the CPU times are reliable. The full size was not run.

| 60,000 files | Gateway killed | `--state-limit 8MiB` | The same, with evictable tombstones |
|---|---|---|---|
| Files per second | 2,100; about 3,300 until the wait for unknown outcomes | 1,180 | 1,550 |
| CPU per file in the gateways and in the store, µs | 750, 320 | 1,710, 420 | 1,580, 420 |
| HEADs and copies per file | 2.2, 1.0 | 2.2, 1.0 | 2.2, 1.0 |
| PUTs and GETs per file | 0.01, 0.02 | 0.24, 0.24 | 0.25, 0.25 |
| Pinned at the end, MiB | | 22 | 16 |
| Import of other documents, p99 | 0.8 s | | |

## The limit

While keys moved, the run used about 3.5 of those cores, and the feed stayed within 2 s. At 1.07 ms per file, 3 million files need 3,200 s of CPU,
which is 100 s on 32 cores without any generator or other load. So one machine cannot meet the aim; 90 s need 25 cores for the
gateways alone. The crash adds the 25 s for which unknown outcomes wait, but only to the keys in flight, so it lengthens
only a move that would have ended by then. [The profile](move-pacing.md) is flat. A store that accepts 3,500 writes a second
needs 857 s for the copies alone.

## Over evicted state

A move is then about twice as costly. The search of the page index, which each read of an absent or evicted row makes, is 13% of
the gateways' time, and the sweeps are 9%. The rest is spread over the requests for pages and the repeated commands.

Each old key leaves a tombstone and an index row, about 370 bytes, which stay resident for 20 to 30 minutes. That is 1.1 GB for
3 million files, against a default limit of 16 GiB.

| Option | Result |
|---|---|
| Let tombstones be evicted | Measured above, and discarded. Most of the pinned bytes remained, and a recovery would lose the evicted tombstones, which protect an upload that completes below a delete |
| Evict their index too | Not built. It changes the stored format |
| Load the old keys' records with each batch of the walk | Not built. It would save rounds of commands, but no page and little CPU |
