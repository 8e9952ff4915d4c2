# A gateway did not start on a full disk

- **Case:** K14. **Found by** the project's fault tests.
- **Symptom:** the process exited at each start until space was free.
- **Cause:** Pebble writes a manifest when it opens, and a node logs its incarnation before it votes.
- **Fix:** a running node allocates a ballast file of 4 MiB. A start with less free space than that removes it, and the node allocates it again once it can.
- **Not covered:** another program that takes the freed space first, a file system without free inodes or without `fallocate`, and the simulated fault `{"full": true}`, which no removal ends.
- **Second start** (retest-cluster/01, found by the independent test of this fix): the node's own log used the freed space. A start now allocates all but 256 KiB of it again at once.
  That alone gave 5 starts, because each filled 512 KiB of a new log segment with zeros, which a nearly full disk now omits. 16 starts then succeeded on one full disk, and the next failed:
  each start must store something, so no finite reserve permits every number of them.
- **Wrong advice:** `status` suggested `node vouch` for a gateway whose full disk kept it from recording the answers of its running peers. It now names only peers that do not answer.
- **Cost:** 4 MiB for each node.
- **Tests:** `TestGatewayStartsOnFullDisk` and `TestGatewayStartsRepeatedlyOnFullDisk`, on a tmpfs. `TestStatusSuggestsNoVouchForRunningPeers`.
