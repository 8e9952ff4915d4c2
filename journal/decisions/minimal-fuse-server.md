# What the kernel lets a FUSE server do

Several bugs were left open after a reading of the kernel's source. A minimal server then tried each way out, on Linux 7.3. It answered `/dev/fuse` directly, served one file, gave each
open its own content, and logged every request. "Node" is a kernel inode.

| Case | Server | Result |
|---|---|---|
| [K18](../bugs/incoherent-mappings.md) | A node for each open | `mmap` sends no request. The second mapping lacks a store to the first |
| | One node, or one passthrough file for two nodes | The second mapping shows the unsaved store at once, which a snapshot must not |
| | Direct I/O without `FUSE_DIRECT_IO_ALLOW_MMAP` | Even the first shared mapping fails with `ENODEV` |
| [K19](../bugs/mappings-of-bind-mounted-file.md) | Cached or direct descriptions | An open through `/proc` sends only OPEN. Both mappings show one revision |
| | A passthrough file for each open, or for only one beside a cached or a later description | The second open fails with `EIO` |
| | A direct description, then a passthrough file | Each private mapping shows its own revision. But a shared mapping of the first then fails with `ENODEV`, and a third open with `EIO` |
| [clients/01](../bugs/io-uring-position.md) | Direct I/O, with and without `FOPEN_PARALLEL_DIRECT_WRITES`, or the page cache | Two ring writes arrive at offsets 0 and 2 |
| | Direct I/O with `FUSE_ASYNC_DIO` | Both arrive at offset 0, the position stays 0, and two reads return the same bytes |
| [clients/02](../bugs/io-uring-direct-descriptor.md) | The reply to RELEASE comes after 1 s, as type `fuse` and as `fuseblk` | The close of a direct descriptor sends only RELEASE, and returns after 0.1 ms |
| [known/03](kernel-limits-of-names-and-locks.md) | A new node for each lookup | A mount on a descriptor of the file sends no request. An open in another mount namespace detaches it |
| | One node | The mount stays, but all opens share pages as in K19 |
| [hosts/08](../bugs/watches-and-leases.md) | Notifications that invalidate or store | No `IN_MODIFY`. A write lease sends no request, and outlasts the invalidation of the node and its entry |
| | `utimensat` of only the mtime, through `/proc/PID/fd` | One `IN_MODIFY` |
