# A killed mount waited for the close of its own file

- **Found by:** CI, in which a test waited 30 minutes for a mount that it had killed just after its start.
- **Symptom:** the last thread was in `do_exit` and `fuse_flush`, and the watchdog was idle.
- **Cause:** the last thread of a process closes its files. The mount had the file of the io_uring probe open, so that close was a request to itself. The watchdog waited for `PR_SET_PDEATHSIG`,
  which the kernel sends only after the parent thread has closed its files. If that thread was the last, the signal never came.
- **Fix:** that thread owns a robust futex in memory that it shares with the watchdog. The kernel marks the futex in `exit_mm`, before `exit_files`. The mark stays, so a watchdog that starts late cannot miss it.
- **Failed attempt:** [one look at the parent's state](kill-before-the-watchdog-listens.md), a second after the start. It is removed.
- **Rejected:** a pidfd, which reports even later. `FOPEN_NOFLUSH` for the probe would leave the mount's other own files.
- **Cost:** one shared page.
- **Test:** `TestKilledMountExitsIfTheParentThreadOfItsWatchdogClosesItsFiles` stops that thread with `PTRACE_O_TRACEEXIT` until all others have exited. Without the fix it hangs in `request_wait_answer`.
- **Check:** 1,000 mounts were killed during their first two seconds, half of them within 120 ms. None hung, and no process was left. 19 took about a second to exit, as when the watchdog acts.
  A repetition on bb1093d7 killed 1,000 more, half of them within 60 ms of the mount's appearance. None hung, no process was left, and 7 took about a second.
