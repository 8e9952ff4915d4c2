# A killed mount kept its callers waiting until umount -f

- **Case:** K15, from [the known windows](../decisions/mount-snapshots.md#known-windows).
- **Symptom:** after SIGKILL or a crash, the mount did not exit, and each call on it waited for ever.
- **Cause:** one of its threads waited uninterruptibly for a request that nobody could answer any more, and kept the device open. That is a notification behind a locked page,
  or the mount's own `close` or `statx` on one of its files. On the tested kernel the wait of a page invalidation is killable, which is why earlier attempts did not show the bug. The `close` showed it in 1 of 3 kills.
- **Fix:** each mount starts a watchdog process, which holds no descriptor of the device. It gets a signal when the mount's threads begin to end. If the mount's descriptors are still open 1 s later, it aborts the connection.
- **Rejected:** the kernel's request timeout, which would also abort a mount with a blocking lock or after a pause.
- **Failed attempt:** to find the connection by its device number. After an unmount during a slow exit, that can belong to another mount.
  The watchdog now inherits the open `abort` file, and forces an unmount only through a descriptor with the mount's unique id.
- **Limits:** a mount that is not root, or any before Linux 6.8, needs `/sys/fs/fuse/connections`. That file was tried only as root, in a build without the unmount. A kill of both processes still needs `umount -f`.
- **Cost:** one more process for each mount, with 4 MiB of private memory.
- **Tests:** `TestMountThatIsKilledWhileItWaitsForItselfFailsItsCallers`, and `TestLateWatchdogAbortsNoLaterMount`, which fails with the failed attempt.
