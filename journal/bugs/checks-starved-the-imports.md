# After a short fault, checks of the bucket starved the imports

Found by an independent tester (a model).

**Symptom.** A store limited a prefix to 2,000 reads/s, of which the load needed about half. After a fault of 35 s, `stat`
fell from 1,500 to under 60 a second and stayed there, while the gateways sent over 20,000 reads/s.

| Cause | Fix |
|---|---|
| Late imports make each lookup check the bucket. Reads did not back off, so the imports lost to those checks, and stayed late | [One limit with priorities](../decisions/bucket-read-limit.md) |
| A new leader ran the stored checks of the last minute at once, and so did each host that had lost its connection | Each check keeps its due time, and the two reports of a name share one. Only 500 start early |
| The response to a throttled HEAD has no body, so it did not count as `SlowDown` | The limit counts any status 503 |

**Cost.** A large queue of checks heals 40 s after each use, as it does without a crash. Stored checks that were due over
5 s before the crash have normally run, and are repeated over the next 40 s. If their gateway was late, they heal that much
later. After a handover both gateways still run the checks of the last 40 s.

**Tests.** `bucket/read_limit_test.go`, `TestChecksOfAnotherProcessKeepTheirDueTimesBeyondASmallBurst`,
`TestStoredChecksResumeAtTheirFormerRate`.
