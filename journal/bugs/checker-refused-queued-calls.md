# The checker refused the early error of a call that follows a timeout

- **Found by** CI, in `TestPromisesHoldWhenFaultsOutlastMountTimeout/gateway-old-majority`. It repeated in 1 of 30 runs, six at a time on six cores.
- **Symptom:** with `--timeout=3s`, opens failed with `EIO` after 0.1 to 2 s, near the end of 6 s without a quorum.
- **Cause:** the mount's log had "shard 1 has not answered ... since a call timed out". That is [the rule for queued calls](queued-timeouts.md):
  the kernel does not say how long a call has waited for a directory, so a call within 1 s of a timeout there fails once a probe of its shard is 1 s overdue.
  The checker accepted an early error only from a process whose own recorded operation had timed out. Nearly every client has one in such an outage, which hid the gap.
- **Who is wrong:** the checker. Without a quorum, calls wait *up to* one timeout. If each got a whole one, the last of 12 queued creates would wait for 12.
  The manual did not state that rule, and now does.
- **Fix:** the clients record each system call that fails with `EIO` or is slow, also outside an operation. An early error is accepted only if it overlaps the second
  after a timeout on its own mount, or after another such error, and the cluster is still unhealthy.
- **Rejected:** to accept any error from one timeout into a fault. With 3 s that is the old exemption of nearly the whole run.
  To use only operations as evidence: a `stat` before a read, or a lookup that the kernel retries, times out without a failed operation.
- **Not narrowed:** the directory. Every path begins in the same one.
- **Test:** `TestEarlyErrorMustDirectlyFollowATimeoutOnItsMount` has four histories that must pass and eight planted violations.
