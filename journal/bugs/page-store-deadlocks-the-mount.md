# Eight starts of one script deadlocked the mount

- **Found by:** an independent tester (a model). Every call on the mount hung, with default options and no fault.
- **Cause:** the first open of a small file stores its content in the page cache. It checked that it was the node's only user, and then fetched the bytes without the mutex. A second open joined, and its READ locked page 0.
  The store was a raw system call, so it waited for that page with the only Go processor. The same window let old bytes replace a page that a shared open had stored to.
- **Fix:** the check follows the fetch, and later opens of the node wait for the store. The store goes through the scheduler, like each other notification that can wait.
- **The other raw calls:** replies and reads of the device, which the kernel never makes wait for another request; the invalidation of attributes, which locks no page; `/proc/TID/syscall` of a thread
  that waits for a lookup, and so cannot be in the locked part of `execve`; pidfds, sockets and timers.
- **Cost:** the open of a small uncached file makes one system call through the scheduler. Not measured.
- **Test:** `TestConcurrentStartsOfOneUncachedScriptReturn`.
