# The mount failed open without tracing, and on some kernels

## Exit status

A mount that could not read an exit status took it for success, and published the half rewrite of a crash. [Four heuristics](untraceable-killed-writer.md) narrowed that: two flags of `/proc`, pidfds
of other threads, and a thread with the caller's file system ids. A crash with fewer than three threads remained. Now an unreadable status counts as a kill, and the heuristics are gone.
The price is a conflict copy when such a program exits without closing a rewritten file. To keep that rare, `--allow-other` needs `CAP_SYS_PTRACE`, which also covers long vectored appends and `RWF_NOAPPEND`.

**Open.** Under Yama, a mount that is not root cannot read its own user's system calls, so an append of over 256 buffers can be split there. A request of 256 bytes can already be such a piece.
To wait for a successor of each would delay ordinary appends by 2 s, and to refuse the mount would exclude Ubuntu's default. Neither was built.

## io_uring

The [earlier fix](io-uring-position.md) read all of `/proc/PID/maps` at each open for writing, and missed a ring that was created later. The mount now reads two bytes through a ring at its start, from a direct file that only
that thread can look up. If the position does not advance, all writers get the page cache. With `FUSE_ASYNC_DIO`, which gives this kernel the defect, a descriptor from before the ring now writes `abcd`, where it wrote `cd`.
If the mount may not use io_uring, it still reads the mappings. Reads through an `O_APPEND` descriptor remain wrong on such a kernel, because an append must be direct to stay whole.

## Samba's oplocks

A client with an oplock does not send its locks, so clients of two hosts both held one. The mount cannot refuse that: by default Samba grants oplocks without asking the kernel, and `F_SETLEASE` [sends no request](watches-and-leases.md) either.
`deploy/samba/share.conf` turns them off. With real `smbd` and a client that caches as Windows does, both locks are granted without that file, and one with it.
