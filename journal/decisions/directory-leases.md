# Directory leases: one per shard, not one per entry

A path such as `claims/REGION/YEAR/CLAIM/DOCUMENT` has four directories. At 1x a host makes about 77 actions a second, spread over
many regions and years, so a one-second lease on a single entry has usually ended before its next use. Each action would pay for
several directory lookups. A longer lease would let a paused host delay a rename for as long.

| Option | Directory lookups | Delay by a paused host |
|---|---|---|
| One second per entry | One per directory and second of use | 1 s |
| Tied to the host lease | One per directory | 10 s |
| One second per shard, renewed by every lookup reply (chosen) | One per directory, and one after a second without contact with its shard | 1 s |

Only the chosen design was built; the table is arithmetic. Its cost is that the leader does not know exactly who has cached what.
A 2 KiB filter per holder and shard keeps `rm -r` on one host from calling all 400.

Two races needed explicit handling, and each has a test in `internal/api/dirlease`: a recall that overtakes the reply which it revokes,
and a rename that completes between the leader's read and its grant.

Renewal by lookups alone left gaps at 60 shards. [path-resolution.md](path-resolution.md) adds renewal per gateway.
