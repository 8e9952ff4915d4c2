# `tar` failed on a directory that nothing was changing

- **Case:** known/04. **Found by** the review of the documented limits.
- **Symptom:** another host saw a directory's mtime change up to about 2 s after its entries, so `tar` reported "file changed as we read it".
- **Cause:** the times are stored on the parent's shard, arrive there by a lazy message, and are cached under a directory lease.
- **Fix:** a `stat` of a directory, and the first `fstat` after its open, also read the time on the directory's home shard. A recall for each create would instead call every host.
- **Cost:** one call that spans two shards for each of them, and a read of `/proc` for each lookup of a directory. Not measured.
- **Limits:** the times can still be late after 5 s without an answer, through a symlink, `.` or an older descriptor, and by path on a mount that cannot trace the caller.
- **Rejected:** a fresh time for every `fstat`. The kernel answers it from the attributes that also serve the permission checks of paths, so each path through an open directory would need a round trip.
- **Test:** `TestDirectoryTimesShowAnotherHostsChangeAtOnceAndThenStay`.
