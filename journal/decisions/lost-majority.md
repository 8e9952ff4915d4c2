# Recovery from a lost majority

## Problem
The only way on was a new cluster on the bucket. It lost every unexported save (7 of 2,597 acknowledged updates in one trial), although
a surviving replica had most of them, and every host had to join again.

A survivor can be made the sole voter of its group, but it may be behind. The other shards have then applied messages that it never sent, and
trimmed messages that it never received. It would also hand out inode numbers, lease epochs and revisions that hosts have already seen.

## Options
- Repair the shard in place. Every message type needs a rule for "the sender forgot it" and for "the receiver forgot it": directory records, busy entries,
  moved locks, chunk counts, key records, lease fences and rounds. Each later message type would need two more, on a path that almost never runs. Not built.
- Continue unchanged if the mailbox numbers of all shards agree. Revisions could still repeat, and mounts cache bytes by inode and revision. The
  other case would need a second mechanism anyway. Not built.
- Read the survivors' disks offline and found a new cluster. With several survivors the newest replica of each shard is on a different machine,
  and chunks on yet others. Not built.
- Suspend every shard, export what the bucket lacks, and clear them all. Chosen. It reads only entries and key records, and ends in a state
  that is already tested: a new cluster on an existing bucket. Inode, lease and message numbers continue 2^32 above the highest that any shard knows,
  so every old directory reads as removed and every old lease as expired, which mounts already handle.

The cost: shards that kept their majority are rebuilt too, all hosts lose their locks, and the metadata is imported again.

The survivor's whole log is committed, since it cannot know which of its last entries were acknowledged. A save replaces an object only if the
replica knew that version or was writing it. A key record on another shard is no evidence, because it can be from another time than the entry.

## Numbers
| Scenario | Acknowledged | Missing |
|---|---|---|
| 2 of 3 gateways killed during locked updates by 4 writers, 3 runs | 1,205; 1,177; 1,289 | 0; 1; 1 |
| 3 of 5 killed, with 3 replicas, so that some shards keep none, 3 runs | 206; 206; 207 | 12; 4; 4, each named from the audit log |

What is missing in the first row is a writer's last update, which the two lost replicas had committed before it reached the third.
