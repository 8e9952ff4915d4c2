# A lock request that had timed out left its lock

**Found by** reading the paths of each lock call with an unknown outcome, after [a database stayed locked](lock-after-faults.md). The independent check of a ledger's requests also found the upgrade and the downgrade (ledger/06), and suspected the last two cases.

| Case | Cause | Fix |
|---|---|---|
| An upgrade timed out, and had applied | The undo only unlocked bytes that the owner had not held | It lowers each byte to the mode that the owner was told of |
| Several threads of one owner timed out | The undo was omitted while any other request of the owner was in progress | It waits only for an overlapping request, and follows its end |
| A queued request failed, and its owner held other ranges | Its undo could precede its cancellation, and a grant could come between them | The undo waits for the cancellation |
| A request failed after its grant, with an error other than a timeout | Only timeouts were undone | Every error is, except a conflict, an interrupt and fencing |
| A downgrade failed but had applied, so its program wrote beside a reader | The reply was lost | Once its changes are saved, it succeeds and continues in the background. One that also acquires bytes fails its handle |
| A [nested request](nested-shared-lock.md) ignored signals until `--timeout` | Its first attempt had no interrupt, because that also meant "may wait" | The two are separate options |
| An unlock that continued in the background published half of a later rewrite | Each attempt saved the current changes | It saves only the handles that had changes at the timeout, and have not been saved since |
| After an interrupted `flock` upgrade, the next lock did not show a PUT | The mount still counted the shared lock, which the gateway had dropped | It drops that too |

- **Rejected:** to send the downgrade of a failed upgrade at once. A gateway without the bucket refuses both, and the owner's unlock would wait for that. A query first shows whether the upgrade has applied.
- **Cost:** that query. A `close` or an unlock waits for an undo or a downgrade that is in progress, and so for the bucket.
- **Tests:** `TestUpgradeThatTimedOutLeavesTheSharedLock`, `TestLockCallsOfSeveralThreadsThatTimedOutLeaveNoLock`, `TestNestedLockRequestIsInterruptedWhileTheGatewaysDoNotAnswer`,
  `TestDowngradeThatTimesOutSucceeds`, `TestFailedDowngradeThatAlsoAcquiresBytesFailsItsHandle`, `TestUnlockThatTimedOutDoesNotPublishALaterRewrite`, `TestInterruptedFlockUpgradeHoldsNoLock`. The third and fourth cases were not reproduced.
