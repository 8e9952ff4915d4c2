# Review of the checks that changed after c9be2c3

**Found by** a fifth independent review, whose author wrote none of the changes. It also covers 3145b91.

## Not as strict, and tightened

| Check | What it could hide | Now |
|---|---|---|
| The model's `mayMergeWithTruncations` (e65d2a9) | Any wrong result of a save after a lock holder had only extended the file. The model omitted those saves, although the fix does not change them | It applies only after a truncation that has removed bytes. Of the 8,000 programs of seeds 0 to 7,999 without that rule, it had rejected 7, and still rejects 4 of those |
| `TestWaiterSeesThatALockedRenameHasReplacedItsFile` (7963ace) | Wrong content directly after the rename, since it waited for the tree instead | The waiter's host also reads the file at once |

The mount passes both.

## Dependent on timing, and corrected

Only the last row failed in a run. The others were judged by reading. No assertion has changed.

| Test | What could fail it | Now |
|---|---|---|
| "first write" and "saved size 0" of `TestArchiverOnAnotherHostKeepsTheWritesThatItCouldNotSee` | A report of the first write that takes over 0.75 s | The setup is repeated until the write returns within that time |
| "size 0" and "archived again" of the same test | The exit status 1 of `tar`, if a report changes the file's times while it runs | That status is accepted while the writer is open |
| `TestRecoveryKeepsAnExportOfItsOwnThatAPutReplaces` | A PUT that misses the race window of 2 s | The window is 15 s. The test still fails with c9be2c3 |
| The three tests of `failCommitInAnOutage` | The limit of 60 s for a script. They took up to 36 s on saturated cores | The outage may last 3 minutes. The lock must still be free within 60 s of its end |
| `TestMappedStoreMergesWithTheHoldersSecondDescriptor` | Another test's `syncfs` of the shared mount. An injected one failed the variant "lock" | It has its own cluster |

The last row also shows a needless conflict copy. A program locks another file, stores to a mapping, and writes and closes a second descriptor.
If the kernel writes the page back between those calls, the store becomes a copy instead of merging. No bytes are lost.

Most added end-to-end tests also ran on 3 cores beside at least 12 busy loops, and those of the operator's tools until b22ba1e on 2 cores beside 6.
Those on the shared cluster until b4bb588 also ran with a pause of 1.7 s before each line of their Python programs and each write, lock, rename or unlink of an agent. None failed.

Not changed: [the setup under a mount timeout of 3 s](../bugs/verify-start-on-a-starved-machine.md) in `TestPromisesHoldWhenFaultsOutlastMountTimeout`.

## Exact, but for changed behaviour

| Check | What it accepts now |
|---|---|
| The model (e65d2a9) | A lock holder's save merges with another holder's truncation. No program of seeds 0 to 7,999 without that rule has such a certain merge, so only `regressions.yaml` and `TestRecordSaveKeepsAnotherLockHoldersTruncation` check it |
| `TestFullReadHistoryForgetsNoName` (f674bbf) | It reads more files, because the history holds more. The assertions are unchanged, and a new test covers a history above the former size |
| `TestInvalidConfigurationNamesTheCause`, `shardtest` (c206ce0) | They state the values that 0 used to select. Three more errors are required |

## Still weaker than the promise

- The model's optional conflict copies (0e7774d) occur in 655 of those 8,000 programs. There, the test detects neither a missing nor a needless copy with that content.
  Each replaces an omitted call, so no former prediction became optional. The invariants see every copy.
- The soak (b33af89) gives the repair time to a key with a dropped event even if a later event should have repaired it. If the log is unreadable and the loss lasts until the end, all keys get it, as before.
- `TestKnownBugThrottledKeyBlocksARecovery` takes any error of `recover` for the bug.
- Two fixes were reverted (30f9571, 984ec77), and their tests became expected failures. Each bug is as at c9be2c3.

## As strict or stricter

- 3145b91 moved the program of seed 6049 to an expected-failure test when it undid that fix. a253321 has put the same calls back into `regressions.yaml`, with those of the `O_SYNC` reader.
  Both also pass with the cells of 1 byte that the expected-failure tests had.
- The model no longer accepts that a creator with `O_EXCL` and `O_TRUNC` writes into an unread save.
- The soak gives the repair time to a subset of the names that had it.
- The tests of known/01 permit no failed lookup. The former test needed one series in 100, and the one with `renameat` only logged.
- `minIOProxy` sends `Last-Modified` for a marker. A real MinIO does too, also for the alias.
- `TestModifyTimeAdvancesWhileAMappingIsFilledAfterTheClose` stores once instead of repeatedly, with the same assertions.
- The other former expected-failure tests assert the correct result of the same sequence, or of several like it. The extracted helpers change no assertion.
