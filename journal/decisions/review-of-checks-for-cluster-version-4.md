# Review of the checks that changed for cluster version 4

The contract changed, and many tests and checkers changed with it. A test of a replaced rule must become an equally
strict test of the new rule, and no fault test may get a weaker limit, timing, workload or seed, or a skip.
Someone who wrote none of the changes read `git diff -M af914e5 e22333c` of the existing tests and checkers, and the
changes to `verify` and to existing tests in `test/` from there to 00a4c67.

## Weaker than the contract needs, and restored

| Check | Weakening | Now |
|---|---|---|
| `verify`, P6 | Any later file mutation of a document explained a retained copy. So a certain race without its conflict copy passed if the workload went on | A mutation does not count if it began after a read had shown another write under the name. Two new histories pass the previous checker and fail this one |
| `verify`, P1 | Since 87b504b, a backup's truncating open could destroy any save that overlapped its rename | Only one that can have taken the name after that rename. Seeds 7 and 8 passed |
| `TestLockOnAnotherFileAdvancesAHandleThatHasRead` | It no longer read before the lock | It reads the bytes that no append changes |
| `TestDescendantsOfExpiredLockHolderChangeNothing` | Its unrelated writer moved into `setsid`, for both mounts | The original writer, except with `--new-core`, which fences the later processes of a holder's job |
| `TestLateWriteIsRepaired`, 4 rows of `TestRacesWithExportedFilesFollowTheConflictRule` | A `wait`, another order or another shard avoided the new rule | The original programs. Five of them now expect a retained copy |
| 13 tests with `retainedPrefix` in a tree | One conflict copy became at least one retained copy | Exactly one with those bytes |
| `TestPutThatRulesOutRaceLeavesNoConflictCopy` | It did not show that equal bytes leave no copy | The exact set of retained copies |
| `TestUploadThatBeginsDuringMultipartExportKeepsTheSave` | Its upload after a multipart export was gone | Back, with a retained copy and no conflict copy |
| `TestSquashedHostSavesWhatItOpenedBeforeRootTookTheFile` | No loser saved to its copy twice | A rewrite does, since an edit now fails |
| Rotation while its host is paused | A fault test without a successor | `TestLogRotationWhoseHostLosesItsLeaseRetainsTheLineThatItsArchiveLacks`. It pauses until the lease expires, since no rule has the former minute |
| Stores to a never-saved mapping; the appender of an empty log | No successor | Cases of `TestSaveOfAFileThatAnotherProcessHasRemovedIsRetained` |
| A PUT of equal bytes during the storing of permissions; the author of an unexported rename | Deleted with permission copies, although both assertions hold | In `test/permission_records_test.go` |
| mount/01, K19 | Their known-bug tests were deleted, although a part of each bug remains | Both are back, and both bugs show |

The tightened rule reported nothing in 9 runs of `verify` (seeds 1 to 6, 3 gateways, 45 s, mixed faults, 1,038
retained copies). On e22333c, seeds 3 and 4 failed an unchanged rule: a PUT that overlapped a backup rename had two
conflict copies. 44ac9d9 fixes such a race, and one run of each of seeds 3 to 6 passed on 1880b3b. A seed does not fix
the timing, so those runs do not prove the fix.

## Product bugs that remain

- mount/01: an `O_APPEND` `writev` of 600 buffers is split if the mount may not trace its caller (2 of 2 runs).
  The contract says that one call is never split.
- K19: two revisions share their pages if both are opened through one inode before either is mapped.
- Each `st_ino` of a file has its own POSIX lock owners, and `requireOneNumber` excludes such programs from the
  differential model. A process opens a file, another host rewrites it, and the process opens and locks it again. Its
  lock through the first descriptor then gets `EAGAIN` (af914e5 granted it), and an unlock or a close through that
  releases nothing. [host-inode-numbers.md](host-inode-numbers.md) chose this for SQLite and Java, but the contract
  does not provide for it. The exclusion stays until that is decided.

## Looser, and accepted

| Change | Reason |
|---|---|
| A rotated line can be in a version or a retained copy, and a rewrite with bytes over an unexported save retains nothing | The table of retained copies |
| An edit that loses expects `EIO`; some tests that go on after a loss now open with `O_TRUNC` | The rule for losing edits |
| The unlock of another file and a child's rename save less, and a timeout fails a locked handle | The rules for saves and locks |
| A plain exit of an untraceable writer leaves a conflict copy | The mount cannot tell it from a crash, and does not guess |
| The differential invariants accept `EIO` once two opens have changed a file, and a program ends at that of a rename or a shared lock | They have no notion of a save. The model predicts each `EIO` exactly in the programs that have one outcome |
| The writer itself links in `TestHandleFollowsItsFileToTheRemainingName` | A link saves only its caller's writes. Another test expects `EBUSY` for that of another process |
| An extended attribute of 65,500 bytes instead of 65,000 must be refused | Another test has the exact limit of 64 KiB |
| `waitForTree` ignores retained copies that a test does not name | A needless retained copy is no bug |
| The observer of `TestCutLinkHoldsNeitherLockNorRenameOfKilledHost` starts earlier | Its faults and limits are unchanged |
| The checks of the claims benchmark | They only gained one |

Two suspicions were wrong. `waitForMeasuredFeed` still works with the new meaning of the import lag, which is null
until the feed is measured. The 5 ms timeout of `TestConfirmationEndsALeaseThatOutlastedAPause` does not make it pass
by itself: without `ConfirmLeases` it fails.

## Gaps that remain

- `verify` still accepts a retained copy for a certain race if a file mutation follows before any read shows the winner,
  and always in the tree workload. As before, it accepts a conflict copy for a possible race whose writes overlap.
- The test for outages/05 crashes the host and the gateway after the check is stored. No test covers the 0.5 s before.
- The differential model does not predict retained copies.

## Not reviewed

New tests that replace nothing, including those of the new client core; the deleted unit tests of
`internal/mount/client`, whose code is gone; how many programs the differential model's new `rejectIf` cases exclude;
and every commit after 00a4c67. Only the tests named above were run.
