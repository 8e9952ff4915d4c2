# Inode numbers of one host

**Problem.** nginx and `tail -F` reopen a file when `stat` and `fstat` differ in `st_ino`. A PUT keeps the inode, so nginx sent the old bytes at the new length, and `tail -F` stopped.

| Option | Result |
|---|---|
| A number for each revision | SQLite and Java would lose track of their locks at each commit. Not built |
| A generation in the number's spare bits | Only 2 of 53 bits are free. Not built |
| A replacement from a counter of the mount, when a lookup finds an outdated reader | Chosen. It needs one table entry while the kernel caches the file |

The number stays while a handle is open for writing or has locked the file. **That rule alone is not safe.** A read-only SQLite connection that has not locked yet keeps the old number.
A second connection gets the new one, so SQLite does not defer the first one's close, which released the second one's write lock. Java granted a shared lock over its own exclusive one.
Refusing locks through an old number would break the common open, wait, lock. So each number has lock owners of its own: the program sees two files, and gets the exclusion of two processes.
Without that, both tests fail. The price is that one process's POSIX locks through both descriptors conflict. A thread that would wait for itself gets `EDEADLK`.
Letting them pass each other would be right for a program that ignores `st_ino`, and would break the exclusion of one that does not. The requests are equal, so the answer is an error.

`/proc` shows the descriptor's number, so each comparison with `fdinfo` and `maps` uses the handle's number instead of the inode's id.

## 32 bits

A regular number has the shard in bits 40 to 50, so `stat` and `readdir` of a 32-bit program without large-file support fail with `EOVERFLOW`, as does `statvfs` of 8 PiB.
A hash would collide among some 65,000 files, and a table would not survive the kernel's eviction. `--inode32` interleaves the shards' counters, which is unique until
one shard has allocated 2^31 divided by the number of shards. After that `cp -a` and `tar` can take two hard-linked files for one, so it is not the default.
The test checks the range of the numbers. No 32-bit C library was run.
