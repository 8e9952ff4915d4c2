# `tar` failed on a directory that nothing was changing

- **Case:** known/04. **Found by** the review of the documented limits.
- **Symptom:** another host saw a directory's mtime change up to about 2 s after its entries, so `tar` reported "file changed as we read it".
- **Cause:** the times are stored on the parent's shard, arrive there by a lazy message, and are cached under a directory lease.
- **Fix:** a `stat` of a directory, and the first `fstat` after its open, also read the time on the directory's home shard. A recall for each create would instead call every host.
- **Cost:** one call that spans two shards for each of them, and a read of `/proc` for each lookup of a directory. Not measured.
- **Limits:** the times can still be late after 5 s without an answer, through a symlink or `.`, and on a mount that cannot trace the caller except in the first `fstat`.
- **Rejected:** a fresh time for every `fstat`. The kernel answers it from the attributes that also serve the permission checks of paths, so each path through an open directory would need a round trip.
- **Fix, for an older descriptor:** on a mount that runs as root, an open directory has no attribute timeout, and only a `stat` without a path fetches the time. 0 of 10 changes were then late, instead of 10.
- **Cost of that:** each path through an open directory needs one more request of the kernel, and two reads of the caller's state. `find -mtime` over 2,000 entries took 0.20 to 0.30 s instead of 0.08 to 0.13 s,
  in 10 runs of each on a busy machine. `ls -l` makes the same requests, and was not measured.
- **Open:** `.` and the end of a symlink send no request while the attributes are cached. Without that cache, each component of every path would need a second request.
- **Tests:** `TestDirectoryTimesShowAnotherHostsChangeAtOnceAndThenStay`, `TestDirectoryTimesAreCurrentThroughAnOlderDescriptor`, `TestKnownBugDirectoryTimesAreLateThroughTheWorkingDirectory`.
