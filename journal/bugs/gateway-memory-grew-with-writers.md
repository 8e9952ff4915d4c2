# A gateway's memory grew with the number of writing hosts

Found by an independent tester (a model).

**Symptom.** 200 hosts each saved 32 MiB at once. A gateway reached 5.5 GiB, against the 4.4 GiB that the manual allowed.

**Cause.** Request bytes were limited only for each peer, and after they had been read.

**Fix.** One budget for all hosts, taken before the payload is read. [upload-budget.md](../decisions/upload-budget.md) has
the options, the cost and the result.

**Tests.** `TestUploadsOfAllHostsShareOneBudgetAndDelayNoOtherCall`, `TestStalledHostsCannotHoldTheBudget`.
