# Upgrades, and commands that panic

## Problem
One gateway of another build proposed a command that the others could not apply. They panicked, and again at each start. The rule
"a released command keeps its effect" also made every fix of a state machine need a second operation id. Without that rule, replicas that
replay one log from different checkpoints reach different states.

## Options
| Option | Why not |
|---|---|
| Keep the old handlers for old entries | Two implementations of each changed command, for ever |
| Require a drained cluster with an empty log | Version 1 writes no checkpoint at shutdown, and a stuck key prevents a drain |
| Copy the highest checkpoint before Raft starts | Needs a second transfer protocol, and another rule for a member that returns later |
| Let the first leader send snapshots while it serves | A follower with its own state could acknowledge commands and then be elected |
| Lineages: a follower acknowledges nothing until it has the leader's state | Chosen. Any number of crashes and leader changes may interrupt it |

An ordinary snapshot replaces the log. This one can precede acknowledged entries, so the follower keeps them. If its log starts after
the leader's commit index, it first lets the leader commit. The cost is one snapshot of each shard for each follower.

Lineages make the replicas of one shard agree. They do not make a replay agree with other shards, whose logs name inodes and messages by number.
A command therefore carries the cluster version of its proposer, for the few changes that would shift those numbers.

## Panics
Recovering without a rollback would keep half of a command. An undo log above the state would cost one lookup for each write. The overlay
already finds the previous value when it sets a key, so it records that, and reads the database only during a rollback.
A message that cannot be applied is skipped, because a retry would block its link for ever. The simulator still panics, so tests see each defect.
