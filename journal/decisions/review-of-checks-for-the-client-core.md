# Review of the checks that changed with the client core and cheap imports

## Method

A reviewer who wrote none of the changes compared the tests and checkers that `git diff 78e0edf e4fef758` replaces, deletes or loosens
with the contract. The review only read code: nothing was built or run, so no verdict rests on a negative control.

No changed assertion accepts the loss of a saved write. Five checks cover less than they should, and one unchanged test misses a regression in fencing.

## Too weak

| Check | Change | Verdict |
|---|---|---|
| `TestDescendantsOfExpiredLockHolderChangeNothing` | The unrelated writer always has its own session | The change is correct: a process that cannot be ruled out as a descendant must be fenced. But `daemon` passes only if init adopts the orphan. Under a subreaper, that orphan is not fenced and can overwrite the next holder's save (P5; [inherited-lock-of-a-daemon.md](../bugs/inherited-lock-of-a-daemon.md)). The subreaper case of `TestExpiredHoldersThatProcHidesAreFenced` has no `setsid`. Add that case as a known bug |
| `TestSharedOpens` | Omits the scenario `bind-mount`; the commit gives no reason | Only its step `rewritten` expects isolation between one host's opens. The others still apply with `--shared-opens`: an open without a lookup gets the newest revision, and older descriptors keep theirs (P2, P4). Skip only that step |
| `TestEventBridgeKeyWithPlusCreatesOneName`, `TestMinIOEventOfATaggedOldVersionRestoresNoFile` | `--eager-import-rate=0` replaces `--trust-events` | Both write their objects right after a restart, and events from a term's first 2 s are checked against the bucket. That check hides a wrongly parsed event, so both can pass with their bugs. `event_test.go` still covers the MinIO actions. Wait for imports from events first, as `startClusterWithoutEagerImports` does |
| `TestFailingKeyIsListedAndReported` | Uses a first listing instead of events, and ends with `cat` instead of `waitForTree` | Valid for a first listing, but no longer compares the bucket. It no longer covers a key that was imported from its event and whose HEAD then fails, which is now possible under default settings. Add that variant |
| The engine's `regressionSeeds` | Seeds with `trustsEvents`, about a fifth, run other schedules | They no longer reproduce the failures for which they were kept. Find new seeds with each fix reverted, or script the schedules |
| Differential model | 13 more `rejectIf` conditions | Each marks a case that the model cannot decide, and those read narrowly. But the fallback, `checkInvariants`, detects lost and invented bytes, not a stale read or a mix of two revisions. The share of rejected calls has no bound. Seeds 8614, 8885 and 9715 still fail, outside CI's range |

### Repairs

Someone other than the reviewer made them. Each control was run once.

| Check | Repair | Negative control |
|---|---|---|
| Descendants of a holder | The bug is fixed. `TestOrphanOfExpiredLockHolderIsFencedBelowASubreaper` has a cluster for each case: in one cluster the lost lock of each case fenced the orphans of all, and 4 of 5 new cases passed without the fix | 3 of 3 fail before |
| `TestSharedOpens` | Runs `bind-mount` without the step `rewritten` | None |
| The two tests of events | Wait for imports from events | Each fails with its bug put back |
| `TestFailingKeyIsListedAndReported` | Has a variant with events, requires `EIO` from `stat`, and compares the bucket | None |
| `regressionSeeds` | Each program runs under 20 schedules, with and without `trustsEvents`. Most seeds were errors of the oracle. Of the three fixes that they guarded, two now have scripted schedules, one of them new | With each fix reverted: the seeds find one (12 runs), and the scripts the other two. The seeds alone had missed both |
| Differential invariants | Reads without a concurrent writer must agree on all hosts, have a lone writer's cells, and keep their snapshot. The model may reject at most 8% of valid calls (7.4% over 300 seeds) | Three planted wrong reads are reported |

| Seed | Verdict |
|---|---|
| 8614 | The model. A parent wrote while its child held the `flock` of their description, and then locked that itself. The contract does not say that the edit was locked, and `EIO` is safe. Now rejected |
| 8885 | The product. `fsync` saved another handle's append that its descriptor could not read, and then advanced across a truncation as if its own process had saved. That append is now saved as by its timer |
| 9715 | The model. A reopen through `/proc` under a lock on the file is a use of the handle, so the downgrade saved it, which the contract permits. Now rejected |

## As strict as the contract

| Check | Change | Verdict |
|---|---|---|
| Differential model, predictions | `EIO` for a losing truncation of a removed file; a dirty handle does not advance across unlocked edits | Both follow the contract |
| Differential invariants | A `close` may return `EIO` if its file has had a POSIX lock | Acceptable: the survival of written bytes is still checked. `lockedFiles` ignores the owner and the unlock, so a needless `EIO` can pass |
| `directory_times_test.go` | A plain `stat` may be 2 s late; only an opened directory is current at once | Matches the contract, and the known bug through `.` became an assertion. The 2 s test covers only an active host and changes from the file side |
| `TestRewriteAfterFstatKeepsTheAppendThatItHasNotRead`, `TestOverwriteOfAnAppendThatWasReadAheadRetainsIt` | After a read through the page cache, the save wins and the append is retained | Equal requests get the safe answer. The retained bytes are asserted |
| `TestUnreadRelativeOfADeferredMergeKeepsAnotherHostsAppend` | An overwrite and a retained copy replace `EIO` | A clean handle follows its process's save. The other host's append is asserted in the copy |
| `TestDeferredExtendedAttributeOfAWinningSaveKeepsALaterChange` | The other host edits under a lock | Same assertions; an unlocked edit would not merge |
| `TestRenameThatLosesInAnotherDirectoryShowsItsReadersNoWinner`, `TestLoserOfALockedRenameDoesNotReachAPrivateWinner` | The reader is user 1001; the first became seven variants of `TestHandleReachesTheWinnerOfItsRenameOnlyIfItsOpenerCouldOpenThat` | Stricter on disclosure. They accept any failure of `flock`, not only `EIO` |
| `TestTrustedEventKeepsThePermissionsOfASkippedVersion` | Became `TestFirstUseOfANewKeyShowsItsStoredAttributes` | Stricter: it asserts the import path too |
| LMDB tests, `TestWiderMarkerOfAnObjectClientLeavesRecords`, `TestShardThatRegainsItsQuorumServesNoOutdatedContent` | Two waits are gone; a renamed directory is added | Stricter |
| `new_core_test.go`, the variant `new-core` of `TestCopyWithAttributesDoesNotGiveAwayTheContentThatItReplaces` | Deleted | All six tests exist in other files, and the core is now the only mount |
| `used_names_test.go` | A full queue is reported and refuses no call | Matches the contract: checks never delay a call, and `status` says when they are late |
| `TestBurstOfEntriesSendsOneMessageAndEndsAtItsLastTime` | One message for three directories | Stricter |
| The engine's oracle and world | `checkPermissions` is new; events can import new keys; messages that carry only a directory's time are not interleaved | No rule of the oracle was removed |
| `TestKnownBugRepeatedExportMakesASaveAConflictCopy` | `trustsEvents` is forced off | It still requires the same failure |
| `verify` | `--eager-import-rate=0` in 3 seeds of 5; an optional NFS workload | No checker, fault or limit changed |
| `bench claims` | Hosts come from the schedule; another client sends PUTs; the history is larger | The same violations are detected. A connection that closed while idle now makes a PUT count as retried, which exempts it from the order for P4. No report counts those PUTs |
| Unit tests of `dirlease`, `handle`, `mountserver`, `replication`, `governor`, `rpc` and `guards` | Follow changed signatures | The same assertions, or more |

## Not reviewed

- The tests of the deleted packages `internal/mount/{client,filestate,fusefs,process}`, and purely new tests.
- The changed tests of `internal/s3sim`, `client/session`, `replication/wal` and `bench/scenario`.
- The generator's new dispatcher and `bench/sessionhost`.
- The bodies of four tests that moved out of `new_core_test.go`; only their names were found.
