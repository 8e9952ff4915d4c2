# An idle shard sent a refused snapshot for ever

Found by `TestGatewayIsHealthyAfterItsPeersWereReplacedInItsAbsence` on a starved machine: `node remove` never returned, and one gateway logged 485 refusals of a snapshot.

A new replica answers like an empty log until its first snapshot is installed. If the leadership moves meanwhile, the next leader also decides on a snapshot, which the replica then refuses as needless. The leader reported that to Raft as a failure, so it went back to index 1 and sent the snapshot again. Only a further entry ended the loop. The logs fit that order, but do not record the reason for a refusal.

A refusal now counts as the end of the transfer. Raft then probes at the snapshot's index, which is safe whatever the reason was: a replica that lacks the entries rejects the probe, and gets the snapshot again.

Test: `TestIdleGroupRegainsAFollowerThatNeedsNoSnapshot`, which shows the same loop without the fix. Its first form passed without the fix, because the test's network delays a blocked acknowledgement instead of losing it.
