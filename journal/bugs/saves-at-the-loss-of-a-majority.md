# Saves at the instant at which a majority is lost

- **Case:** a lead of the independent test of the operator's tools. After `recover`, 3 of 3,035 confirmed saves were missing, all from the instant at which 2 of 3 gateways lost their disks.
- **Cause:** a save is confirmed once two of the three replicas have it, and the survivor was the third. P1 covers only the loss of a minority, so this is no bug.
- **Check of the report:** ten writers made new files, large files, renames, appends and directories, and 2 of 3 gateways were destroyed. In two runs the survivor was stopped 0.1 and 0.5 s earlier.
  Six runs had 7,286 confirmed saves, of which 94 were missing: 10 in the four runs without that stop. With `--audit-logs`, the report named the path of each.
- **Fix:** none. Waiting for all replicas would stop every save while one gateway is down.
