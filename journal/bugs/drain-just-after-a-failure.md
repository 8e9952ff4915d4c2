# A drain just after a gateway's failure stopped large saves

- **Found by** an independent tester (a model). Gateway 3 of three died, and `node remove 2` began 1 s later. Every save of 1 MiB then failed with `EIO`, while `status` said that hosts could save. c57fb860 has it too.
- **Cause:** the planner did not know of the failure yet, and planned the replicas 1 and 3. A chunk needs a majority of the planned replicas as well as of the voters. The planner gives up no live replica while another is down, but never took one back.
- **Fix:** if the planned replicas have no live majority, the planner takes back live voters. The drain continues once the failed gateway is back or lost.
- **Result:** the tester's script held in one run.
- **Test:** `TestDrainingVoterIsTakenBackIfThePlannedReplicasLoseTheirMajority`, which failed without the fix.

| Option | Why not |
|---|---|
| Store a chunk on a majority of the voters only | Not built. After the change of voters, a minority could hold its only copies |
| Let `status` count the planned replicas | Not built. It would describe the outage instead of ending it |
