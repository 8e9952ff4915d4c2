# A file fails for an hour after its NFS host and that host's gateway have died (open)

- **Found by** independent testers (models).
- **Symptom:** other hosts' opens of a file that the host had just flushed give `EIO`, and its conflict copies appear only after the hour of the standby. `stat` and `rm` work, and a request for one of its locks ends the lease at once.
- **Why no answer is right:** the cluster sees a commit and then silence in all of these runs.

| Answer | The run in which it is wrong |
|---|---|
| The previous content | `close` has returned, and the host waits for its gateway with the CLOSE. That was [the earlier bug](nfs-timeout-gave-old-content.md). |
| The draft | The commit was an `fsync` in the middle of a rewrite. |
| End the lease, as for a lock | The host lives, and waits for the restart of its only gateway. It would lose the cached writes of all its files, although it held no lock: see `TestHostWithoutALockLosesNoWriteHoweverLateItsTakeover`. |
| End only that draft | The same host, which would lose the cached writes of that file. |

- **Decision:** the error stays, since it loses nothing. None of the others was built again.
- **Test:** `TestFileOfADeadHostAndGatewayCanBeOpenedAfterItsLease` expects the defect.
