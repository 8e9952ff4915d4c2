# Rolling upgrades

**Problem.** Processes of different cluster versions refused each other, and a new build stamped its version on the log at once.
So an upgrade stopped the cluster, and had no rollback. Only the tolerant encoding and `Txn.ClusterVersion` existed.

## Design

The topology has the version in which the cluster acts. A build has its own version and the previous one, and stamps commands and log batches
with the previous one until it sees its own in the topology. A hello carries the oldest version that its sender accepts.

| Option | Why not |
|---|---|
| Finalize automatically once all gateways are new | It leaves no time for a rollback |
| Record each node's version in the topology, and check it in the finalizing command | A node needs a quorum to register, so it must vote first, and the same race remains. The tool asks each node instead, and replaces the topology only if that is unchanged. A node that was rolled back in between is refused by its peers, exits at the topology, and stops at a newer command |
| A version for each shard, raised by a command | It makes the stamps of one shard monotonic, at the price of a read in each command. Messages between shards would still mix versions |
| A new lineage for each version, as for versions 1 to 3 | Each upgrade and rollback would copy every shard. Commands must now keep their exact effects instead |
| Refuse old mounts after the finalization | 400 hosts would then have to precede it |

The cost is one atomic load for each proposed command and each log batch.

## The test build

A real next release does not exist, so `verify build-next` makes one with `go build -overlay`. It has version 5, appends a field to each record and message,
but not to the structs inside them, and once finalized stores lock records that version 4 cannot decode. It does not change the effect of any command, so it checks the
mechanism and not a future release's discipline. `verify --binary PREVIOUS --upgrade-binary NEW` is for that.

## Wrong guess

I had assumed that no command depends on the bytes of an encoding. An independent tester ran the upgrade with a state limit of 1 KiB, and replicas diverged: an eviction
compared a digest of raw rows ([eviction](eviction.md)). A search for others found the stored hash of a moved object, which now has a fixed encoding.
The first test build also left the records with over 14 fields unchanged, which include the two main ones.

## Checks

With both fixes, one run of `verify --upgrade-binary` with `gateway-kill`, `gateway-power-loss`, `host-takeover` and `host-takeover-kill`, three gateways and a state limit of 1 KiB
had 17,254 operations, 17 faults and upgrade steps, no failed operation and no violation.

A tester's lost record had shown old content for about 1 s. To find it, 24 more runs used `36d97cb7` and its next
version, two at a time on 4 overloaded cores. None had a stale read.

| Seeds | Other faults | Operations | Finds |
|---|---|---|---|
| 61000 to 61011 | `gateway-restart`, `host-takeover` | 322,796 | [A needless conflict copy](../bugs/takeover-forgot-import-order.md). A false loss: the checker lacked the rename of a newer file in a save with a backup |
| 62000 to 62011 | All | 309,036 | Seed 62011: a PUT below a renamed directory's old prefix, whose event was lost, was missing on a mount 60 s after the faults. The load average was 170; the cause is not proven |

Reading the code found [one stale answer of that length](../bugs/pruned-directory-cached.md), about a directory.

With the fixes, at `c262ca90`, the first 12 seeds had 289,338 operations and no violation. In seed 61006 one file
operation and one request to the store failed, and the run's logs were not kept. Seed 62011 converged in 44 s, the last
difference again being such a PUT, which the check of its directory finds 40 s after a listing.
