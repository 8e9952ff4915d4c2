# A lock that was taken while /run was full did not fence after a crash

- **Found by** an independent tester (a model). The previous release has it too.
- **Symptom:** after a crash and restart of the mount, the expired holder overwrote the next holder's save.
- **Cause:** the registry of lock holders began without slots. If it could not grow, the holder was left out without an error.
- **Fix:** the registry gets 256 slots at the start, and keeps 64 free. If it cannot, a new lock fails with `ENOLCK`, and an exclusive create with `ENOSPC`.
- **Cost:** 8 KiB for each mount. With a full `/run`, a host gets about 190 concurrent lock holders unless it has had more before.
- **Not changed:** a mount that cannot create its registry at all starts with a warning, and fences only while it runs.
- **Test:** `TestMountRefusesALockThatItCannotRecordForFencing`, which failed before.
