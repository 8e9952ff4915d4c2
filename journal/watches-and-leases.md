# A file's inotify watch and its leases miss other opens on the same host

- **Case:** hosts/08, open. **Found by** the independent test of hosts.
- **Symptom:** the watch of an open file got no event for another handle's append. A write lease was granted beside another writer.
- **Cause:** the kernel keeps watches and leases for each inode. An open of a file in use gets its own inode, because its snapshot needs its own page cache and size.
- **Why it stays:** FUSE forwards neither call, and has no notification that raises `IN_MODIFY` or breaks a lease. One inode for all opens would let a reader see a mix of two writes.
- **Docs:** [compatibility](../docs/compatibility.md) said only that inotify is local to the host. It now names both differences. A watch of the directory gets the event.
- **Tests:** `TestKnownBugWatchOfAnOpenFileMissesAnotherOpen`, `TestKnownBugWriteLeaseIgnoresAnotherOpen`.
