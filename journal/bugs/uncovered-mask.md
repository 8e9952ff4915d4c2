# An open uncovered a masked file

**Problem.** A container masks a file of its volume with a bind mount. A second open on the host got a new node, the kernel dropped the name's entry, and that detached the mask in every namespace.

An [earlier entry](../decisions/kernel-limits-of-names-and-locks.md) called this impossible, because no request reports a mount. But a mount's target must be looked up, and the mount reads the system call of each lookup anyway.

| Option | Result |
|---|---|
| Read all mount tables before each new node | Exact, but one read for each namespace at each contended open. Not built |
| Keep the node of each name that `mount` has looked up | Also catches the source of a bind mount and each `O_PATH` open of Samba, whose opens would then share pages |
| Those lookups mark a candidate, and the mount tables decide | Chosen. A file that nobody with `CAP_SYS_ADMIN` has looked up that way costs nothing |

If the system call is unknown, each caller with `CAP_SYS_ADMIN` marks the node. The tables are matched by name, so a mistake keeps a node needlessly. The opens of a kept node are secondary descriptions.

**Timeouts.** In the published `fuse_dentry_revalidate`, any error but `ENOMEM` and `EINTR` drops the entry, so an outage would uncover the mask too. Such a lookup now fails with `ENOMEM`.
I expected the test to fail before that change, and it did not: this build of Linux 7.3 returned `EIO` after one lookup and kept the mount. So that part is from the source alone.

**Impossible.** A mount on a descriptor that was opened without `O_PATH` sends no request. After another host's removal or rename the name must fail, which detaches the mount.
A namespace without a process has no readable table.

## Two revisions in one page cache

An open without a lookup cannot get its own node. It now fails with `ESTALE` if an opener has mapped an older revision, and the lookup of `openat2` with `O_PATH` reserves a node as that of `openat` does.
Two descriptors that are both open before either is mapped still share pages. No answer can prevent that: `mmap` sends no request, and neither does an access to a page that the other mapping has filled.
Only refusing each such open while an older descriptor exists would be exact. That stops all new readers of a single-file volume, and the contract says that each open returns the newest revision.
Shared opens do not help, because a PUT makes two revisions there too.
