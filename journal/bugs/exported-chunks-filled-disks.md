# Exported chunks filled the disks

Found by an independent tester (a model).

**Symptom.** Files of 4 MiB were saved at 20 MiB/s on disks of 1 GiB. They failed with `ENOSPC` after 50 s, while the
bucket lacked 4 to 12 of the 908 saved MiB.

**Cause.** A chunk outlasted its last reference by 80 s, however full the disk was, and a full disk failed the write.

## Fix

- Once chunks take more of a disk than is left for them, or a replica reports a full disk, an unused chunk is collected
  after 30 s. Unused means that it was saved, has no holder, and was not pinned since it lost its reference.
- A write that does not fit waits, if an eighth of the chunks' bytes are saved or have no holder. It gets `ENOSPC` if
  nothing has fitted for 55 s, or at once if unsaved files fill the disk.
- Waiting writes leave 16 MiB more free. The disk then does not count as full, so its shards stay and their grace
  periods do not restart.

The record of a chunk says whether it was ever referenced, from cluster version 5 on.

With that load no save failed in 100 s. With 60 MiB/s offered for 130 s, saves ran at 26 MiB/s, the slowest took 18 s, and
none failed. A small save and a read of 4 MiB took at most 91 ms together meanwhile. These are single runs.

## Options that failed

- **Collect at the export.** A host that opened the file just before has only the chunk's name. If a later save replaces
  that revision, nothing leads it to the object. It first pins within 20 s, which sets the floor of 30 s.
- **Delete all copies but one.** A save can refer to the chunk again, and would then have one copy.
- **Only wait.** A disk would still need 85 s of writes to keep its rate.

A save may refer to a chunk of another shard until its deadline, which is less than a lease after the chunk was
confirmed. So the short period is at least two leases, and a `--lease` of 40 s or more disables it.

## Cost

While space is short, a host that opens a file before its export, and is then cut off for over 10 s instead of 60 s, can
get `EIO` from that read-only handle. A writer's chunks are held, so no write is lost.

**Tests.** `TestOnlyUnusedChunksGiveWayWhenTheDiskFills`, `TestWriteWaitsForSpaceOnlyIfChunksCanBeReclaimed`.
