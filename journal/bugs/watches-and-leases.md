# A file's inotify watch and its leases miss other opens on the same host

- **Case:** hosts/08, open. **Found by** the independent test of hosts.
- **Symptom:** the watch of an open file got no event for another handle's append. A write lease was granted beside another writer.
- **Cause:** the kernel keeps watches and leases for each inode. An open of a file in use gets its own inode, because its snapshot needs its own page cache and size.
- **Why it stays:** FUSE forwards neither call, and has no notification that raises `IN_MODIFY` or breaks a lease. One inode for all opens would let a reader see a mix of two writes.
- **Attempt:** a [minimal server](../decisions/minimal-fuse-server.md) found no way for leases, but a `utimensat` through the watcher's descriptor raises `IN_MODIFY`. A build that made this call after each change gave an event for 6 of 6 appends, instead of 0.
  It was not kept. To find the watches it must read each `fdinfo` of each reader: 500 appends beside a reader with 900 descriptors and no watch took 6.4 s of CPU time instead of 0.08 s. It missed a watcher other than the opener.
  And the kernel takes a size from each reply to SETATTR, which could undo a concurrent advance of that reader.
- **Docs:** [compatibility](../../docs/compatibility.md) said only that inotify is local to the host. It now names both differences. A watch of the directory gets the event.
- **Tests:** `TestKnownBugWatchOfAnOpenFileMissesAnotherOpen`, `TestKnownBugWriteLeaseIgnoresAnotherOpen`.
