# A POSIX lock did not advance inherited descriptors

mount/08 = locks/10, found by the independent tests of the mount and of locks. A daemon that opened a counter twice and then forked
ended at 1 after 20 locked increments.

**Cause.** A process's handles were taken to be those that it had opened.

**Fix.** If a handle of another opener is outdated, the mount lists the locker's descriptors of the file and identifies each by closing a
duplicate. Where it may not trace the locker, it advances the handles of the locker's ancestors and of ended openers. `ENOLCK` there would have broken
forking servers on mounts that are not root. The price is that such a mount can advance a handle that only the ancestor has.

**Failed attempt.** At first the unlock also saved each inherited writable handle. The differential test (seed 851) showed that this publishes another process's unfinished writes.

**Cost.** One read of `/proc` per descriptor of the locker, for each POSIX lock on a file that another process of the host has open at an older revision. The time was not measured.

**Test.** `TestPOSIXLockAdvancesDescriptorsOfOtherOpeners`. The fallback has no test.
