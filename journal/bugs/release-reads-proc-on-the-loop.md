# The request loop read /proc

- **Found by** reading, in the search for calls that block the request loop. It was not reproduced.
- **Cause:** a RELEASE runs on the loop, and asked `/proc` whether a writer had been killed. A reader of `/proc/PID/statm` can become the last user of an exiting process's memory, and then waits for the write-back of its mappings.
  `/proc/PID/stat` waits for an `execve`, which waits for a FLUSH. Both need the loop. Other requests asked under a mutex that a write-back needs.
- **Fix:** the close passes the question to the session, which asks it in the background and before any save of that handle. The other requests read `/proc` without the mutex.
- **Rejected:** a timeout for the read. After a pause of the mount it would count a healthy writer as killed.
- **Test:** `TestCloseDoesNotWaitForItsKillCheck`.
