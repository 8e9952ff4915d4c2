# The log outgrew the reserve of a small disk

- **Found by** an independent tester (a model). Large saves filled three disks of 1 GiB to their reserve, and small saves then took them to 0 bytes. No fault was needed, and a restart did not help. c57fb860 has it too.
- **Cause:** the reserve was a tenth of the disk, and the log grows to 176 MiB between two checkpoints. At 0 bytes no command commits, so no chunk is collected, and no checkpoint can drop the log. [The previous fix](log-for-an-offline-peer-filled-the-disk.md) had noted those numbers, and missed this consequence.
- **Fix:** the reserve is at least 320 MiB, or three fifths of a smaller disk. The disk cache leaves twice the reserve free.
- **Result:** one run of the tester's script each. Disks of 1 GiB ended with 320 MiB free, and disks of 384 MiB with at least 163.
- **Cost:** a disk below 3.2 GiB holds fewer chunks, and one below 640 MiB has little or no cache.
- **Not changed:** a disk below about 300 MiB, or one whose reserve another program uses, can still reach 0 bytes. It then needs an operator to free space.
- **Test:** `TestReserveOfASmallDiskHoldsTheLogBetweenTwoCheckpoints`, which failed without the fix. It checks the sizes, not a running cluster.

| Option | Why not |
|---|---|
| Checkpoint more often on a small disk | Not built. It changes the write path of every gateway for disks far below the documented 64 GiB |
| Refuse to start on a small disk | Not built. A cluster that runs there today could not be upgraded |
