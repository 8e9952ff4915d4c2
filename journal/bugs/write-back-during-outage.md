# A write-back during an outage made its handle unsavable

- **Case:** outages/08. **Found by** the independent test of outages.
- **Symptom:** on a host without locks, every `fsync` after the outage failed, and the handle's writes were lost.
- **Cause:** the kernel does not repeat a write-back, so its timeout failed the handle for good.
- **Fix:** the mount buffers the pages after the timeout, since the save checks the lease. Behind a save whose outcome is unknown, they wait until that is settled, and so do the handle's reads.
- **Not done:** the handle still fails after 128 MiB of such write-backs, or if the pages build on another handle's bytes that cannot be saved.
- **Some bound must stay:** the kernel forgets a page once its write-back has a reply, a call may wait only one timeout, and no gateway can take the page. A program can dirty more pages than the mount has memory.
  Only a buffer on the host's disk would raise the bound, and it was not tried.
- **Cost:** one more copy of each write-back, and memory beyond the buffer limit during an outage.
- **Tests:** `test/fuse/timeouts_test.go`, and `TestKnownBugWriteBacksOfOver128MiBDuringAnOutageFailTheirHandle`.
