# A thread pool lost an update under a lock on another file

- **Case:** clients/06. **Found by** the independent test of the clients.
- **Symptom:** one thread locked `counter.lock`, a second read `counter`, and the first wrote the sum. Another host's increment vanished, with no conflict copy.
- **Cause:** the read kept the old revision. The write advanced the handle, so its save passed for one that had seen the newest.
- **Fix:** a writable handle remembers its latest reads. If a change after such an advance replaces bytes for which a read since the lock has returned others, and that nobody has read again, the save becomes a conflict copy.
  The size from `fstat` or `lseek` counts as a read of the bytes after it.
- **Not done:** advancing for every thread of the process. A thread without a lock would then read a mix of two revisions, and its own stale write would get no copy.
  So a program whose tasks change threads still gets conflict copies, unless it pins the task, locks the file itself, or opens it under the lock.
- **Cost:** up to 64 records for each writable handle. A write under a lock gets a needless copy if an unrelated thread has just read the outdated bytes through the same handle.
- **Test:** `TestWriteAfterStaleReadInAnotherThreadKeepsBothUpdates`.
