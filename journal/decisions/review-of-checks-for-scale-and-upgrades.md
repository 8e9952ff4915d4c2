# Review of the checks that changed with scale and upgrades

## Method

A reviewer who wrote none of the changes read each hunk of `git diff 0f0fdea1 db43296a` that changes an existing test, checker, oracle, model or benchmark check, and compared it with the
contract and with the authors' own lists. New tests were searched for skips. Verdicts rest on reading, except under "Experiments". "Undeclared" means that no author's list had the change.

No changed assertion accepts a lost write, a mixed read or a second lock holder. No existing fault test has another seed, limit or timing, or a new skip.

## Against the contract

**Open: private markers block other keys** (af5d7f09; declared by its author; read, not run). The contract says that a key which cannot be exported or imported blocks no other key.
Now a failing private marker, or one whose mode cannot be read, stops the unchanged copies of a move below it, without a bound. A failing key stops the deletes of the private markers above it.
No data is lost, and the change closes a leak after the loss of a whole cluster. A delay is the safer failure, but it is a deviation, and no test covers a lasting failure of either kind.
A copy that states its own permissions after a bounded wait could satisfy both rules.

**Fixed:** the listing of a large, unimported directory replaced the checks of its files, and a lost event healed after 107 s instead of within 60 s.
Its author found and fixed that (bafae07e, 2519904a). The reviewer had thought of the case and dismissed it as minor without a run, which was wrong. Only the first fix has a test.

## Too weak, and repaired

Nobody else has reviewed these repairs. Each passed five runs.

| Check | Weakness | Repair |
|---|---|---|
| `verify`, fault `host-takeover-kill` | It always counted as the end of the mount, which excuses each error of that host from 10 s before until 10 s after. The mount survived 14 of 28 such kills | A kill that it survives is recorded as `host-takeover-kill-survived`, and excuses nothing. Six more seeds pass. A fatal kill nearby still excuses its host |
| The feed's lag (undeclared) | The late events of one directory no longer make the whole feed stale. The 30 s rule then rests on the lag of their shard, and the new test asserts only that the feed is *not* stale | `TestBacklogOfOneDirectoryMakesOnlyItsShardStale`, a unit test. See also the experiment |
| `TestPageAnswersOnlyItsRangeAndOnlyDuringItsLease` | Its case without a reply had become one without a lease | It has both |
| The report of `bench claims` | It omitted `--pinned-cores` | It has `pinned_cores` |

## Looser, and permitted

| Check | Change | Verdict |
|---|---|---|
| `TestDescendantsOfExpiredLockHolderChangeNothing`, `TestFamilyHasTheOrphansOfASubreaperUntilItsDescriptorCloses` | A later child of a holder's ancestor need no longer stay unfenced | The contract fences what the mount cannot rule out. Stricter on P5, and both tests still have a process that must not be fenced. Unrelated programs in one control group get more `EIO` |
| `TestMinorityOfZonesHoldsNoQuorum`, `TestNewMemberThatLeavesNoSafePlacementIsRefused`, `TestGatewayThatWouldLeaveMostReplicasInOneZoneIsRefused` | The zone rule starts at 8 gateways, not 7 | The contract gives up to 7 nodes the rule for nodes instead. But zones of 4, 2 and 1 used to survive the loss of any one, and now do not. `status` does not say so, and the first test checks nothing for 7 gateways |
| `TestRequestCountsOfImportsFromEvents` | `PUT a; MULTIPART a` takes 4 HEADs and a listing, not 1 HEAD | The count is still exact. The requests keep the permissions of an unread version, which the contract requires |
| Differential model | Two more rejections | The contract decides neither case. Rejected calls now have a bound of 8%, and two more invariants with planted errors. Stricter in sum |
| `TestRemovalAndRenameWhoseReplyWasLostSucceedOnce` | The client first retransmits in its old session | Same assertions, and one more gateway. A client that repeats a change without that retransmission is no longer covered, nor served once. `TestChangeOfANameWhoseReplyWasLostRunsOnce` is the new test of the rule |
| `nfsclient.Conn.Send` | Repeats a request whose first operation is delayed, in up to 10 attempts | The protocol asks for that, and no test expects the status. A longer delay still fails |
| `TestOnlyTimedOutImportsOfManyDirectoriesLowerTheHandlerLimit` | Directories replace keys | Equally strict for the new rule |
| `TestOnlyRenewalsBypassTheQueueOfAnOverloadedGateway` | Deleted with its mechanism | Its successors cover leases and lock holders. They classify request types, so the exemption of `AwaitLock` by method has no unit test |
| `TestExpiredLeasesAreDropped` | Leases are 1 s apart, not 1 ms | A scope now keeps its version for 1 s. The table is still bounded, by the scopes of about two seconds |
| `TestAlertsAndDashboardUseExistingMetrics` | Some error counters are looked up in the source | They have no series before an error. It now covers the dashboard too |
| `TestScanHealsLostEventsWithoutACheckOfEachFile` (new, then loosened; undeclared) | Under 400 checks for 800 files, after a restart; was 12 for 600 | It still shows the healing (see the experiment), but a check of every third file would pass |
| `TestColdReadTakesThreeRequestsInTwoSteps` (new, then loosened; undeclared) | Equal requests count once | A hedged request is valid, but a needless second HEAD would now pass. Only a cost |
| `TestKnownBugKillOfAnIdleForkMakesItsParentsStoresAConflictCopy` | The fork inherits the descriptor | Same assertion, in two variants, and independent of other tests' write-backs. A fork without a descriptor is no longer covered |
| `TestTakeoverThatIsKilledLosesNoSavedByte` (new, then loosened; undeclared) | The first `fsync` after the mount's end may fail with any error | It must still fail, and the second with `ENOTCONN`. The content is checked as before |

### Restored later

A second reviewer, who wrote none of those changes, restored what could be. Nobody else has reviewed the results.

| Check | Verdict |
|---|---|
| `TestScanHealsLostEventsWithoutACheckOfEachFile` | **Restored:** at most two checks for each directory, plus 4, as at first. That is 84, and runs take 42 to 44. The host stops before the restart, so it reports nothing twice. A build that checks every tenth file fails with 129 |
| `TestColdReadTakesThreeRequestsInTwoSteps` | **Restored:** a request may repeat only as often as the new `duplexfs_bucket_hedged_requests_total` grows. The review had missed that a listing of the whole directory was ignored too. That is now held until the read ends; a needless one in the background would still pass |
| `TestTakeoverThatIsKilledLosesNoSavedByte` | **Restored:** `ECONNABORTED` or `ENOTCONN`. The kernel chooses between the two |
| Differential model: "is a reopen a use?" | **Decided:** it is, as an `fstat` is. The rejection had also hidden a wrong prediction, after a lock on another file. One exception keeps the former prediction, for a current handle that expects an empty file |
| Differential model: the lock of another thread | **Decided:** a write whose thread held no lock is an unlocked edit, so another handle's `fsync` fails. The first prediction, success, was wrong |
| `TestRequestCountsOfImportsFromEvents` | **Stays at 4 HEADs and a listing.** It is exact, and one HEAD cannot keep an unread version's permissions. Two HEADs repeat that of the current version; that waste remains |
| `TestFamilyHasTheOrphansOfASubreaperUntilItsDescriptorCloses` | **Stays.** `/proc` shows neither who is a subreaper nor a former parent, so the process that it used to exempt equals an orphan of `set -m`. An exemption would break P5 |
| The four repairs above (aa6bd8cb) | **Accepted**, from reading. Each adds a case or removes an excuse. A kill counts as survived only if the mount then answers |

Of seeds 0 to 2,999 of the differential test, before that exception, two failed. Neither has a reopen, or an `fsync` under a lock.
In 2507 the model lacked the `fsync` of an `O_SYNC` append, which it now has. **2919 is open:** one process extends a file by its path, another saves an earlier edit by a rename, and the first then writes, locks
and closes. The model expects no error from that close, and the mount returns `EIO`. Which is right was not traced.

## As strict or stricter

| Check | Change |
|---|---|
| `TestGrowReplaceAndShrinkUnderLoad`, `TestGrowthCopiesOnlyTheShareOfTheNewNode`, `TestPlanKeepsInvariantsUnderRandomChanges`, `TestDownNodeKeepsReplicasUntilItIsLost` | Exactly 7 replicas on 7 nodes. Balance is checked on 6, and repair on 8 |
| The engine's oracle and `Simulator` | They read through evicted pages, with a view that loads no row and so cannot change a run |
| `regressionSeeds` | 40 runs each, which include the former one |
| `TestOpenFileKeepsItsExtendedAttributesWithoutItsName` | A known bug became an assertion, in four variants |
| `TestFailingKeyIsListedAndReported`, the two tests of event parsing, `TestSharedOpens`, the LMDB test | More variants and assertions. `bind-mount` omits only the step that shared opens change |
| `TestChecksBeyondTheirRateDelayNoLookupAndAreReported` | `import` replaces a host's `ls`, whose check would cover the names, so 200 checks are still queued. Same assertions |
| `TestLargeMoveSendsTwoHeadsAndOneCopyForEachFile` (undeclared) | Counts until the bucket has converged, not until `drain` ends. Same bounds |
| `TestEvictionKeepsEveryAttribute` (undeclared) | Waits for the times of directories before its first description. The contract allows them 2 s. Same comparison |
| `TestClusterThatIsLostDuringAMoveLeavesEachObjectPrivate` | A known bug became an assertion, for both prefixes and for the files' modes. The engine's simulation follows the product's new call |
| `BuildNextVersion` | Also extends records of 15 or more fields |
| `countRoundTrips` | Follows a renamed method. It omits the new `poll_import`, which only precedes the rename of a directory |
| `verify` | A takeover and a finalization excuse nothing. The load still lasts at least `Duration`. Globs select the former faults, so seeded tests keep their schedules. Four seeds in 13 add eviction in runs with variants |
| `TestBlockedActionsDelayNoOtherKindAndNoneIsLost` | The exact limit of each core replaces the exact global one |
| `readCounter`, and tests that follow a changed signature or field | No assertion changes |

## The claims generator

- **Open loop.** The schedule depends only on the seed and the settings. An action that exceeds the limit of its core waits in a queue, that wait counts, and after 30 s it fails.
  Only the overload scenario drops actions, and only a surge changes the schedule or that timeout.
- **Answers.** The code that performs and checks actions, the final checks and the limits are unchanged.
- **Placement.** Pinning and isolation are now defaults with over 2 mounts per core, and the report states both. The benchmark's rules permit pinning if the old version gets the same,
  which `--product-binary` does. They do not mention isolation. Neither is a gain of the product.
- **Not new:** `save` is the start delay, the write and the `fsync`. It omits the open, create or lock before them, which only `actions` shows.
- **Wrong figures:** `cache_hit_rate` counted each GET of a gateway as a miss, and was -0.117 in the run below. It now counts the reads that waited. `bench overload --gateway-cores` overwrites the pins, but still reports them.

## A proposal: classify a cached read at its start

Commit bae164da, which is not in main, counts a read as cached only if another read had returned its version before it *began*. Today that need only happen before it *ends*. It was read, not run.

**It is a valid meaning of "open + read of a cached document", and the more exact one.** A read that waits for the first download of a version has not found it cached, and with the `s3` profile it cannot meet 10 ms.
The classification uses no latency, each answer is still checked, and `read` still has every read.

**It also hides some slow reads.** It only removes samples in the usual case, and the longer a read takes, the likelier its removal. A read of a cached, popular document that stalls for another reason
drops out if a new version arrives meanwhile. So does each reader that waits after a PUT, which users do notice. `stat` would show a general stall, but not one of `open` or `read` alone.

The limits are fixed, and this change follows a miss. So it must not turn a miss into a pass unannounced: report both figures and the share of reads that differ, for the old version too.

## Experiments

Each ran once.

| Question | Experiment | Result |
|---|---|---|
| Does a stall count from the scheduled start? | 8 pinned and isolated mounts at 0.005x; one is stopped for 2 s | The slowest `stat` took 1,941 ms, and none started over 2.4 ms late. The slowest create took 877 ms, the slowest `save` 109 ms |
| Does a directory with a backlog obey the 30 s rule? | The imports of 6,000 keys are held, and 40 other files there are overwritten. Each is read once, 20 to 78 s later | Old content until 24 s, and new in all 36 reads from 26 s on. It takes 100 s, so it is not in the suite |
| Does the restart in the test of a scan hide a missing check? | A build that skips the checks of listings | The test fails, with 19 of 40 files healed. A suspected weakness was none |

## Not reviewed

- Product code, except beside a changed check. That excludes most of eviction, the mount's takeover, rolling upgrades, page versions, postponed attributes and the NFS server.
- Whether each new test fails without its fix, and the checks of the new scenarios `eviction`, `unimported` and the surge.
- That Linux always retransmits in its old session; the guest's kernel is the only evidence.
- The failures of the day's CI runs, among them an `ESTALE` from an NFS open during PUTs.
- The whole suite was not run for this review, and no later commit was read.
