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
had waited for the shard of a parent directory. Following the prefixes of the ancestors would miss a renamed one. So an outage counts for all shards, at the price of one check for each
name and 5 s while any shard has been down for over 30 s. Late events alone still count only for their shard.

## Not covered

If the sender of canaries is a new process that has never received the table, it counts each shard from its own start. The age of the first events then applies, as after any restart of all gateways.
