# SIGBUS at the first use of a writable mapping under a lock on another file

A writable handle advances at its first use under such a lock. The kernel answers a fault beyond its own size of the file with `SIGBUS` and no request, so that use never arrived.

| Option | Result |
|---|---|
| Advance each writable mapping at the lock | Tears the reads of a thread that the lock does not concern. Not built |
| Raise the kernel's size to the maximum, without a request | A read far beyond the end then leaves a wrong size. Not built |
| **Raise it to the size of the newest revision, and leave the handle** | Chosen. The fault becomes a request, which advances the handle or lowers the size again |

It costs a lock one request for each writable mapping of another file in its process, 64 at a time. At first a process
with over 32 such mappings got none, so that the cost had a bound, and `SIGBUS` instead. A slower lock is the lesser harm
(`TestLockOnAnotherFileExtendsEachOfManyWritableMappings`).

A mapping of which no page was ever used is unknown, because `mmap` sends no request. This entry called that case impossible, but a lock on a whole file now
[covers each idle descriptor](kernel-size-after-lock.md#the-first-use-at-the-old-end-under-a-lock-on-another-file) that can have one.
