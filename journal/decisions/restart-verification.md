# When a restarted replica may vote

## Problem
A restarted replica waited 2 s for its peers' witnesses and then voted. With gateway 3 down, gateway 1 paused and gateway 2 restored
from an older copy, gateways 2 and 3 elected a leader without the acknowledged saves.

## Options
| Option | Result |
|---|---|
| Wait for a witness from every member | One dead member of five keeps every restarted replica out for ever. It is also incomplete: a follower that has not heard from the node since the copy has no witness, although its log has the writes |
| Wait for a quorum of the others | Correct for one old disk. Two copies from one backup run confirm each other while the third holder is silent. Not built |
| Replace the replica after every restart | Needs a snapshot of each shard per restart, and cannot restart a whole cluster. Not built |
| Ask for log positions: of every member, or of one leader with a lease | Chosen |

The answers give a vote floor, so the proof rests on logs, which are durable, and no longer on witnesses, which are saved a tick later.
`TestOldDiskWithoutAnyWitnessElectsOnlyACompleteLog` lost records under the old rule with every node running. A leader answers with its
commit index, not its last index: if it died next, no survivor might reach the end of its log.

A replica that a leader admitted can have forgotten a vote for a silent candidate. The candidate therefore counts further votes
only while it has contact with its earlier voters, and contact with the old disk would expose it. This case comes from reasoning; no test produces it.

## What failed
The first version fixed the floor at the first answers, and stalled in 7 of 48 new seeds of `TestRandomFaults`. It lost nothing.
In six, a removed replica never campaigned, which is how it asks whether it is still a member. In one, a learner had the longest log after a
power loss, so no voter reached the floor. A replica that cannot be elected now answers with its commit index, and answers are refreshed.

## Cost
Three gateways with one down do not survive the restart of a second without an operator. From inside, that is indistinguishable from
the fault above. `node vouch` lasts for one run of the process: a stored flag would be copied into backups.
