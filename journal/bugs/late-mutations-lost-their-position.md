# Late mutations lost their position, and retries had no budget

Found by an independent tester (a model), and by a review of the design (a model).

**Symptom.** Eight edits a second, each of another 64 MiB file, while the store held `CompleteMultipartUpload` for 20 s.
No such save completed again while the load lasted. Each failed after 60 s, although nothing awaited its export.

## Causes and fixes

| Loop | Fix |
|---|---|
| A mutation's deadline is less than one lease away. After a longer wait it used its admission, got `OutcomeLate`, and its repetition joined the end of the queue. Nothing was exported, so the capacity never grew. | The repetition inherits the admission of the late attempt: it passes the CPU gate, the export backlog and the host throttle. It still needs contact with the bucket. |
| A call for a shard of another node waited at the CPU gate, and used its budget, before it got `NotLeader`. So did a call whose shard had moved during its wait. Each failover thus multiplied the gate's load. | The leader check precedes the gate, and the end of a term removes its waiters. |
| The gate charged a host when its call arrived. After its calls had timed out, its next ones still waited behind their cost, and timed out too. Cancelled calls also counted toward the limit of the queue. | A flow is charged when a call is admitted. A cancelled call leaves the queue at once. |
| Each waiting call retried every 48 ms, and a late mutation without delay. | After 5 retries, one call of each process and shard probes at that rate, and the others about once a second. Each answered retry wakes two more. Repetitions back off too. |
| After a failover, each waiting mutation carried the old term, and was proposed twice. | Each attempt converts its deadline with the newest reading of the shard's clock. |

Only the first loop was seen on the real system. The others were found by reading.

## Options that failed

- **Answering `OutcomeLate` at the deadline, without a command.** That answer says that no earlier attempt has applied,
  which only the shard's log can tell. And a request that leaves the queue must find its position again.
- **A longer deadline.** It must precede the expiry of the host's locks.
- **A token bucket alone.** A lease renewal would wait behind any number of calls that fail for a reason of their own.

## Result and cost

With that load, 159 of 160 saves completed from 50 to 70 s after the stall, and none failed (one run). On a simulated
clock, 1,000 calls make fewer than 40,000 attempts in an outage of 20 s, and all end within 120 ms of its end.

Each mutation costs one more map lookup. A call that has failed 6 times can wait up to 1.5 s instead of 72 ms for its
next attempt, if many other calls to its shard keep failing.

**Tests.** `TestRepetitionOfALateMutationKeepsItsAdmission`, `TestHostKeepsItsShareAfterItsCallsHaveExpired`,
`TestAbortedWorkLeavesTheQueue`, and `internal/cluster/membership/retry_budget_test.go`.
