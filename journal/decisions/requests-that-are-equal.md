# Lock bugs that no request can identify

For each of these open bugs, two programs need opposite results. Both ran on Linux 7.3 with `--log-requests`, and the obvious fix was built and run on both. No such fix was kept.

| Case | The two programs | Requests of both | Attempt and its result |
|---|---|---|---|
| [locks/29](../bugs/page-filled-by-another-thread.md) | One thread locks another file, and a second faults a page in. Either the holder then reads that page, or the second thread finishes an earlier read | SETLKW, READ, SETLKW | The grant advanced each writable handle of the process. The holder read `new`, but the reader got `oew`, a mix of `old` and `new` |
| [mount/02](../bugs/kernel-size-after-lock.md) | A thread locks another file. It either calls `sendfile` at the old end, or leaves the handle alone and reads on after the unlock | SETLKW, SETLKW | The same change. `sendfile` copied all 3 bytes, but the reader got `oew` |
| [K7](kernel-limits-of-names-and-locks.md) | A program closes its only descriptor of a `flock`, with or without a duplicate in a socket | FLUSH, until `close` returns | FLUSH unlocked if `/proc` showed no descriptor. Another host got the lock while the duplicate still had it |
| [clients/07](../bugs/unlock-in-another-task.md) | A Go program writes under a lock, either in the locking goroutine or in another | SETLKW, WRITE, SETLKW, all from one thread | None: the contract requires the unlock to save that write in the first program |
| [last-fixes/01](../bugs/hidden-writes-on-another-host.md) | A program opens an empty file, locks and unlinks it, with or without a `sendfile` before the lock | OPEN, SETLKW, lookups, UNLINK | None: to keep the save in both was the regression of mount-fixes/01 |

In the first three, each attempt replaced a stale read or a late release by mixed bytes or two lock holders.
