# A burst of bucket requests raised the heap for good

- **Case:** K25. **Found by** a 10-minute soak, which failed on 78 MiB of heap growth.
- **Symptom:** in a 20-minute soak at load 0.01 with the same seed, the read buffers of bucket connections rose from 5.6 to 17.8 MiB between two heap profiles and stayed there
  for 7 minutes. That is over 1,000 connections, and gateways had about 70 descriptors.
- **Cause:** the list of idle connections was shortened without clearing its array, which kept up to 8,192 closed connections with 16 KiB each.
- **Fix:** it clears each slot.
- **Other growth in those profiles:** the index of the disk cache (up to 12 MiB then; `--disk-cache-size` bounds it), and on a mount one node for each inode that the kernel caches (11 MiB).
- **Cost:** none.
- **Test:** `TestPoolRetainsNoConnectionThatHasLeftIt`.

## Two later soaks

Both ran for 20 minutes at `--load 0.01 --sparse --seed 91001`, on the product code of `b4d552a`, with small gateway caches, on a busy machine.

| Mount cache | Growth | Violations | Failed operations | `fsck` |
|---|---|---|---|---|
| 32 MiB | Mount heap 25 MiB, 23 allowed. In profiles, the content cache was still filling. Gateway goroutines 18 | 4,235 | 13, each during a fault | No difference |
| 8 MiB | Mount heap 10 MiB, gateway goroutines 7 | 0 | 0 | No difference |

The violations were a mistake of the soak, which the second run no longer had. Its faults had dropped events, and such a name heals within 60 s of its first lookup.
The final comparison counted the 60 s from its own start, unless the feed was already lossy before the load. It now asks the injector.
