# The calls of i386 programs and of io_uring were not recognized

- **Case:** calls/03, calls/14. **Found by** the independent test of system calls.
- **Symptom:** a large `O_APPEND` write of an i386 program was split by another writer. A directory rename by such a program or through io_uring returned 0 on two hosts.
- **Cause:** the mount compared the number in `/proc/TID/syscall` with amd64 numbers only. A worker of io_uring shows the call during which it was created.
- **Fix:** the i386 numbers of reads, writes and stats are converted. The lookup of a moved directory is retried unless the call is known to have one path.
- **Not done:** 32-bit programs on arm64, and x32. Their appends count as those of a caller that the mount may not trace.
- **Cost:** one more path walk for calls such as `chdir` and `mkdir`, if the thread's previous lookup found that directory under another name.
- **Tests:** `TestAppendOfI386ProgramIsNotSplit`, `TestOneI386ProgramWinsTheRenameOfADirectory`, `TestOneRingWinsTheRenameOfADirectory`.
