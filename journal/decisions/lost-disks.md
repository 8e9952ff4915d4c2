# Empty, old, corrupted and full disks

## Problem
Raft assumes that a replica never forgets a vote or an acknowledged entry. If one does, it can elect a leader that lacks committed writes.

## Options
- Keep the Raft id and withhold votes until caught up. The replica cannot know which votes it cast, and the leader's record of its
  progress is wrong. Not built.
- Give each replica an id that is never reused, bind it to a disk id, and replace it through ordinary membership changes. Chosen:
  every kind of loss becomes "take a new disk id", and moving a replica uses the same code.

An old copy has the right disk id, so it needs evidence from outside. A start counter is not enough, because restarting the old
copy raises it past what the peers remember. Witnesses therefore name a random incarnation and a batch within it.

A node with an old disk keeps its state until its group has replaced it, and a corrupted directory is moved, not deleted. If all
nodes lose writes at once, as with disks that ignore syncs, the cluster stops but the data is still there.

## Bugs found
| Found by | Bug | Fix |
|---|---|---|
| Power loss of all nodes, in-process | The loop ran one more round after `Close` began, and acknowledged a write made after the test had copied the disk | Check cancellation before each round |
| Moving a group twice | A removed replica knew only members that had also left, so nobody told it to delete its data | Every member notifies a former member, unasked |
| `duplexfs verify`, power loss | Panic in an election: the log withheld entries that the applier held but Raft did not count as applied | Track both indexes |
| A real full disk | Pebble panics when a blob write fails. `vfs.OnDiskFull` retries only once | The file system retries until it succeeds |
| Random faults with partly synced directories | A segment existed under its live and its free name, and was reused twice | Ignore the free name |
| Losing 2 of 5 disks repeatedly: 1 failure in about 45 runs | A group was reported healthy before its followers knew that the last promotion had committed. Two more losses left them without a quorum of the old 4 voters | Announce the commit at once, and report health only after every follower confirms it |
| Review | Unread corruption could accumulate on a majority | Scrub, the first 32 MiB before the node starts |

One test was wrong: it counted replicas before a removed one had had its 2 s to be deleted. It now waits for the deletion, and
also checks that exactly the target nodes hold the group.

## Known weakness
One bad block rebuilds all replicas of the node. Pebble reports the key range, so rebuilding only those groups is possible.
