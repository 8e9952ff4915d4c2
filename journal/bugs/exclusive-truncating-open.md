# A creator with O_EXCL and O_TRUNC wrote into a save that it had not read

- **Case:** seed 5899 of the [differential test](../decisions/differential-test.md). The model had been changed to accept it, which the [fourth review](../decisions/fourth-review-of-changed-checks.md) noted.
- **Symptom:** a program created a file with those flags, as `fopen(path, "wx")` does. Another handle saved `cccccc`. After a lock, the creator's write of `mmm` gave `ccccmmm`. Without `O_EXCL` it becomes a conflict copy.
- **Cause:** the kernel removes `O_TRUNC` from an exclusive create, so the mount saw a plain creator, which may edit a save after a lock.
- **Fix:** the mount reads the flags of an exclusive create from the caller's system call.
- **Rejected:** treating each exclusive creator as truncating. The creator of a shared table would lose its locked record to a conflict copy.
- **Limit:** the former behaviour remains if the mount may not trace the caller, and for `openat2` and io_uring.
- **Cost:** one read of `/proc/TID/syscall` for each exclusive create. The time was not measured.
- **Test:** the exclusive creator in `test/differential/testdata/regressions.yaml`, which fails without the fix.
