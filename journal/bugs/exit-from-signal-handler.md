# SIGTERM to a Java program published its half-written file

- **Case:** clients/08. **Found by** the independent test of the clients.
- **Symptom:** the file and the object were half new, with no conflict copy.
- **Cause:** the JVM handles SIGHUP, SIGINT and SIGTERM by `exit(128 + signal)`, and the mount recognized only a death by a signal.
- **Fix:** the statuses 129, 130 and 143 count as a kill. Other statuses do not, because programs such as `diff` exit with 1 after complete output.
- **Cost:** a program that finishes a rewrite in its own handler, and exits with such a status without `close` or `fsync`, gets a conflict copy.
- **Test:** `TestExitFromTerminationHandlerLeavesThePreviousRevision`.
