# A lock request that had timed out left its lock

**Found by** reading the paths of each lock call with an unknown outcome, after [a database stayed locked](lock-after-faults.md). In each case other hosts were excluded until the program closed the file.

| Case | Cause | Fix |
|---|---|---|
| An upgrade timed out, and had applied | The undo only unlocked bytes that the owner had not held | It lowers each byte to the mode that the owner was told of |
| Several threads of one owner timed out | The undo was omitted while any other request of the owner was in progress | It waits only for an overlapping request, and follows its end |
| A queued request failed, and its owner held other ranges | Its undo could precede its cancellation, and a grant could come between them | The undo waits for the cancellation |
| A request failed after its grant, with an error other than a timeout | Only timeouts were undone | Every error is, except a conflict, an interrupt and fencing |
| A [nested request](nested-shared-lock.md) ignored signals until `--timeout` | Its first attempt had no interrupt, because that also meant "may wait" | The two are separate options |

- **Unchanged:** a downgrade that timed out may have applied. Its owner was not told that it has, so the lock lasts until the unlock in either mode.
- **Rejected:** to send the downgrade of a failed upgrade at once. A gateway without the bucket refuses both, and the owner's unlock would wait for that. A query first shows whether the upgrade has applied.
- **Cost:** that query. A `close` waits for an undo that is in progress.
- **Tests:** `TestUpgradeThatTimedOutLeavesTheSharedLock`, `TestLockCallsOfSeveralThreadsThatTimedOutLeaveNoLock`, `TestNestedLockRequestIsInterruptedWhileTheGatewaysDoNotAnswer`. The third and fourth cases were not reproduced.
