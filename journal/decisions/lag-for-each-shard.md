# A lag for each shard

## Problem

With 3 of 7 gateways paused for 70 s, the shards that kept their quorum kept the feed's lag low, while the events of the others returned to the queue.
For about 1 s after the outage, 11 and 13 of 40 documents were read in a version that had been replaced 71 s earlier.

## Options

| Option | Result |
|---|---|
| Every new leader starts stale | Each failover would make lookups check the bucket for 16 s, although its events are seconds old. Rejected. |
| The time of the shard's last command | An idle shard looks like one that was down, and it compares wall clocks. Rejected. |
| Consumers report the events that they could not deliver | Misses the events that a paused gateway had received, and the report can follow the first read. Rejected. |
| Each gateway reports the shards that it serves to the sender of canaries, and keeps a copy of that table | A new leader knows the length of the outage before its first answer. It adds no call, since gateways already ask that leader every 2 s. Chosen. |

Nothing says when the last waiting event has returned, so a shard stays late for 16 s: the longer visibility timeout and two attempts to reach a leader.
Its own late events extend that. With this, 0 of 40 documents were old.

## What failed

At first an outage made only that shard stale. The test then failed in 3 of 8 runs, with old documents on shards that had never lost their quorum: their imports
had waited for the shard of a parent directory. Counting any outage for all shards fixed that, but a listing of the root then failed during the outage, in 4 of 4 runs,
because its check needs the shards of its subdirectories. So a continuing outage counts for the directories whose prefixes lead through that shard, and one that has ended counted for all, [until that spread an overload](../bugs/one-late-shard-made-the-cluster-stale.md).

## Not covered

If the sender of canaries is a new process that has never received the table, it counts each shard from its own start. The age of the first events then applies, as after any restart of all gateways.

## Renamed directories

A directory that was renamed is not on the shard of its prefix. While only the shards of prefixes counted, the directories below it were stale only from the report that ends
the outage, up to 2 s after it. No record of a directory shows that an ancestor was renamed, so while any shard is stale the gateway resolves the path, and counts each home too.
