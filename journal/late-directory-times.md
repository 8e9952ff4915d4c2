# `tar` failed on a directory that nothing was changing

- **Case:** known/04. **Found by** the review of the documented limits.
- **Symptom:** another host saw a directory's mtime change up to about 2 s after its entries, so `tar` reported "file changed as we read it".
- **Cause:** the times are stored on the parent's shard, arrive there by a lazy message, and are cached under a directory lease.
- **Fix:** a `stat` of a directory, and the first `fstat` after its open, also read the time on the directory's home shard. A recall for each create would instead call every host.
- **Cost:** one call that spans two shards for each of them, and a read of `/proc` for each lookup of a directory. Not measured.
- **Limits:** the times can still be late after 5 s without an answer, through a symlink, `.` or an older descriptor, and by path on a mount that cannot trace the caller.
- **Rejected:** a fresh time for every `fstat`. The kernel answers it from the attributes that also serve the permission checks of paths, so each path through an open directory would need a round trip.
- **Second attempt:** no attribute timeout while a directory is open, and a fetch only for a `stat` without a path. An older descriptor then showed each change, in 3 of 3 rounds.
  But each path through an open directory needs one more request of the kernel, and a read of `/proc`. `find` over 2,000 files took 0.5 to 1.3 s instead of 0.2 to 0.9 s, on a busy machine.
  A mount that cannot trace would need the round trip too. It was not kept.
- **Test:** `TestDirectoryTimesShowAnotherHostsChangeAtOnceAndThenStay`.
