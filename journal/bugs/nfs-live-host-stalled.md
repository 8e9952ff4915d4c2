# A live NFS host stalled or lost its locks

- **Found by** an independent tester (a model), and by reading.

| Symptom | Cause | Fix |
|---|---|---|
| One TCP reset stopped a host for 15 s | The retransmission of a running request got `NFS4ERR_DELAY` | It waits for that request's reply |
| A lock waiter then slept for 30 s more | Its notification was lost with the connection | It is repeated on the next backchannel |
| Other hosts' stalled writes could end a lease | A connection that waited for the memory budget counted as silent | It does not |
| A request that panicked would have ended each gateway that got it | Nothing recovered | It fails with `NFS4ERR_SERVERFAULT`, and the stack is logged |

- **Tests:** `TestRetransmissionOfARunningRequestGetsItsReply`, `TestHostIsNotSilentWhileItsCallAwaitsTheBudget`, `TestPanicFailsOnlyItsRequest`. The repeated notification has none.
