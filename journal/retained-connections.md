# A burst of bucket requests raised the heap for good

- **Case:** K25. **Found by** a 10-minute soak, which failed on 78 MiB of heap growth.
- **Symptom:** in a 20-minute soak at load 0.01 with the same seed, the read buffers of bucket connections rose from 5.6 to 17.8 MiB between two heap profiles and stayed there
  for 7 minutes. That is over 1,000 connections, and gateways had about 70 descriptors.
- **Cause:** the list of idle connections was shortened without clearing its array, which kept up to 8,192 closed connections with 16 KiB each.
- **Fix:** it clears each slot.
- **Other growth in those profiles:** the index of the disk cache (up to 12 MiB then; `--disk-cache-size` bounds it), and on a mount one node for each inode that the kernel caches (11 MiB).
- **Cost:** none.
- **Test:** `TestPoolRetainsNoConnectionThatHasLeftIt`.
