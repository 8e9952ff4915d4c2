# Review of the checks that changed after 98dbee5

**Found by** a second independent review, whose author wrote none of the changes.

## Not as strict, and tightened

`canFollowUnlink` (3160881) let a PUT become a conflict copy if a program had unlinked it at any time before a rename over its name.
The conflict rule permits that only while the temporary file exists. So the checker would have accepted the return of a PUT that was removed before the save began.
The unlink must now overlap the save. `TestEachDefectViolatesItsPromise` has that case.

## Exact, but for changed behaviour

| Check | What it accepts now |
|---|---|
| `TestPutOnHardLinkLeavesTheLockWithItsName` (ff3ccda) | A conflict copy for the racing edit, and an unchanged second link. That is the conflict rule, and stricter than before |
| `TestUnlockWaitsForRewriteThatAnotherThreadContinues` (5f6fb41) | Its rewrite lasts 20 ms instead of 400 ms, since an unlock waits only 250 ms. A longer one was published unfinished. The [longer wait](../bugs/unlock-in-another-task.md) and the 400 ms have since been restored |
| The slow log rotation (9d3c77b) | The host is paused for the minute. A program that itself waited that long before its `rm` lost later lines. That is [fixed](../bugs/slow-log-rotation.md), and has its own test |
| `TestStoreWithoutRequestIDsIsServed` | The gateway restarts first. A store that stops sending request ids while a gateway runs is taken for a proxy |

## Longer waits before the fault

| Check | What the wait hides |
|---|---|
| `TestRecoveryUnderLoadKeepsOrNamesEveryAcknowledgedSave` (015074c) | Only that 200 saves take between 1 and 4 minutes on a saturated machine. Workload, fault and assertions are unchanged |
| `waitForMeasuredFeed` (8c28a1c, 015074c) | Nothing. Before that time each lookup checks the bucket, which repairs what these tests lose on purpose. Two tests called it twice |
| `verify` waits for the bucket probes (015074c) | A refusal of changes when a store fault overlaps the first start, which P7 permits. Restarts under load do not wait |

## As strict or stricter

The engine's oracle exempts only files with several links, which no earlier schedule had, and only from the check for needless copies.
It ignores the part count of an ETag only because equal bytes now have two ETags. The tests of clients/04, guards/05, K20, append-reader and repeated-truncation
assert what they had logged or expected to fail. `TestRenameOfUploadWithUnchangedSizeTakesTheName` has its difference in the middle, where a comparison of both ends misses it.

## Changes after f6b6727

| Check | Judgement |
|---|---|
| Engine oracle (bdfb9ea) | Four exemptions from the check for losses. Each needs a later write of an object client, or equal bytes that survive, so none excuses a dropped racing write. Judged by reading |
| "swap of directories" | Weaker, for changed behaviour. Without its new wait, a swap of unlisted directories just after their PUTs leaves a needless copy. It loses nothing |
| Differential model (abd1699 and earlier) | It predicts more conflict copies and omits more calls. Seeds 0 to 999 have 79,349 operations, and had 79,345. The invariants are unchanged |
| `TestImportedSubtreeNeedsNoListing` | [Weaker for a move](../bugs/permissions-of-moved-objects.md). The reviewer made this change, so another reviewed it below |

## The reviewer's own changes

A third reviewer, who wrote none of them, tightened all three.

| Check | Judgement | Now |
|---|---|---|
| `TestImportedSubtreeNeedsNoListing` (f6230c6) | The move needs its scans, and the limit of 5 was reached. But one of the 5 was that of the `list` before it | The move runs alone, with a limit of 4: one for each truncated page |
| `TestObjectInAnArchiveTierIsNotCopiedForItsPermissions` (e3594c7) | Weaker. It would have passed if `drain` had ignored the object | It requires one permission record, with mode `0600` |
| `TestDrainListsAnArchivedObjectThatLacksItsPermissions` (2b22b3c) | As strict while the record is refused. The second `drain` only had to list nothing | The record must then supply mode `0600` |
