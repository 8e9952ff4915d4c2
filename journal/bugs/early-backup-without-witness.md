# An early backup led every shard once no peer remembered its disk

- **Case:** upgrade/01. **Found by** the independent test of the upgrade.
- **Symptom:** after every data disk had been replaced, the first gateway started on a backup of its one-node days, led all shards beside the real leaders, and exported a removed file again.
- **Cause:** a sole replica took any peer's hello as proof that its disk was current, but a peer with a new disk has no witness.
- **Fix:** the hello of a node that the newer topology lists as a voter of that shard retires the disk.
- **Cost:** to use such a backup as the only copy, the operator starts it alone and runs `node vouch`.
- **Test:** `TestEarlyBackupIsRetiredAfterAllDisksWereReplaced`.
