# A gateway did not start on a full disk

- **Case:** K14. **Found by** the project's fault tests.
- **Symptom:** the process exited at each start until space was free.
- **Cause:** Pebble writes a manifest when it opens, and a node logs its incarnation before it votes.
- **Fix:** a running node allocates a ballast file of 4 MiB. A start with less free space than that removes it, and the node allocates it again once it can.
- **Not covered:** another program that takes the freed space first, a file system without free inodes or without `fallocate`, and the simulated fault `{"full": true}`, which no removal ends.
- **Open** (retest-cluster/01): the node's own log can use the freed space, and a second start on the same full disk then fails. `TestKnownBugSecondStartOnFullDiskFails` shows that.
- **Cost:** 4 MiB for each node.
- **Test:** `TestGatewayStartsOnFullDisk`, on a tmpfs.
