# The log for an offline gateway filled the others' disks

- **Found by** an independent tester (a model). With one of three gateways down and 150 saves of 120 KB a second, both others reached 0 bytes free within 100 s, on disks with 1 GiB left. Every shard stopped, and a restart did not help. c57fb860 has it too.
- **Cause:** a leader kept 1 GiB of log for an offline follower and 4 GiB for a live one, however little space was left. That is at least the whole reserve. It dropped segments only after a checkpoint, which needs space.
- **Fix:** followers get at most a quarter of the space that the log has or could take. While a checkpoint waits for space, the log drops what the previous checkpoint covers. Below the reserve only 4 dropped segments are kept for reuse, instead of 24.
- **Result:** one run of the tester's script on each kind of disk. Saves continued, and the survivors ended with 383 and 204 MiB free of 1 GiB, and with about 960 MiB of the 1,100 that a disk of 64 GiB had left.
- **Cost:** with under 4 GiB free, a gateway that was offline needs a snapshot sooner. With under 16 GiB, so does a live one that lags, and a snapshot that is slower than that much log is repeated.
- **Not changed:** a segment is removed only after a later write of the log. On a disk that something else has filled to its last block, that write needs a restart, which frees the ballast. That was not run.
- **Tests:** `TestLogKeepsLittleForAFollowerOnASmallDisk` and `TestLogIsDroppedWhileACheckpointWaitsForSpace`. Both failed without the fix.

| Option | Why not |
|---|---|
| Keep nothing for followers below the reserve | Not built. The reserve of a small disk is less than the log between two checkpoints, 112 to 176 MiB |
| Refuse inline saves below the reserve | Not built. One gateway's failure would then stop saves, although the log is not needed for safety |
