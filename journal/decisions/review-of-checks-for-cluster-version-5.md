# Review of the version gates and the changed checks of cluster version 5

A reviewer (a model) that wrote none of the changes read the difference from c57fb860. It ran no upgrade.

## Version gates

- **One miss, now gated.** In version 4 a rename stored `TargetCheck` and `RenameTime` in its `PendingRename`. An older
  replica drops both, so replicas could differ if that rename ended after the finalization.
  Test: `TestRenameThatBeginsBeforeTheFinalizationStoresNoTargetCheck`.
- The other changed effects, fields, rows and scans depend on `Txn.ClusterVersion`, or on a value that only version 5
  stores. The eight new operations wait for version 5.
- The new fields of `keytable.Import` pass through outboxes in version 4. All replicas of the target get one payload.
- `rpc.reserve_upload` and `mount.describe_overwrite` accept `Unsupported` from the previous release.

## Changed checks

| New expectation | Rule that prescribes it |
|---|---|
| An unlock saves a rewrite that began under its lock. An older rewrite still stays unpublished. | The next holder never reads the content before the rewrite. |
| A waiting `chown` or `chmod` shows in `stat`, and applies whichever save wins. Access to the old bytes is still checked. | No race drops an acknowledged change of permissions. |
| A malformed mode, and the copy of a file that has left a host's prefix, give 600. | Unknown permissions are the narrowest. |
| A vacated name passes on its metadata only to the same host and user, for 10 s. | The rule for vacated names. |
| A test removes an unread archived object before it writes that name. Another covers the overwrite. | Content that cannot be copied stays current. |
| `recover` exits with 1 exactly if its report names a missing change. | A tool says what it does not know. |
| A save in a removed directory is retained under its former path. | A retained copy has its source's directory. |

The claims benchmark is stricter: a failed action excuses only its own names. So is the engine's oracle, in which the
import of a delete no longer counts as a replacement by a program.

These five checks became weaker:

- **Round trips.** The limit of a create rose from 5 to 6 and that of a replacement from 8 to 9, and one HEAD of a rename
  counts as overlapped. That is the cost of starting from the bucket's current version.
- **NFS exerciser.** It runs the seed that had failed instead of a new one, so CI explores no new programs.
- **`TestOwnerThatAPrivateDirectoryExcludedReadsNoRetainedCopyAfterItsRemoval`** now waits for the copies after `sync`. It
  had failed once for an unknown cause, and would no longer notice a `sync` that returns before such an export.
- **`TestConflictCopyHasThePermissionsThatAnotherHostHasSet`** accepts both results of `sync` after a `chown` or `chgrp`
  beside an unsaved write. The final permissions are checked as before.
- **The differential model** leaves ambiguous reads of inherited changes and guarded rewrites to the invariants. The limit
  of `TestModelDecidesMostCalls` is unchanged.

The third and the fourth have been restored, as the second review confirms. The other three stay weaker.

- The test of the retained copies requires both in the bucket when `sync` returns. It passed 60 of 60 runs at a load
  average of 300 to 900, so the cause of its one failure is still unknown. No way was found for `sync` to miss such a
  copy, whose mark commits with it. The test's shell glob took a failed listing for an empty one, and now fails with the error.
- The test of the conflict copies requires that `sync` succeeds, since [a waiting change is exported](../bugs/waiting-chown-lost-with-the-cluster.md).

## After the review

A full run at a load average of 330 failed five tests and hung one. Two had races of their own, and now force their order. Their assertions are unchanged.

- `renameDuringImport` took a late HEAD of an earlier event for the rename's check, and then waited without a timeout.
- `TestPutKeepsPermissionsThatNoGatewayHasRead` let a gateway read the first version in its used directory.

The other four are unchanged. The NFS exerciser and `TestListings/offsets-survive-changes` timed out, and the feed of `TestImportBacklogOfOneDirectoryDelaysNoOther` went stale.
`TestKnownBugObjectBelowUploadsIsNotListedOnSeaweedFS` did not show its bug, because the model of that store hid the directory from only one kind of listing.

Under `-race`, two tests of `membership/retry_budget_test.go` aborted inside ThreadSanitizer (`CHECK failed`, or SIGSEGV) in nearly all of 64 runs, with no report of a data race.
They now run with GOMAXPROCS 1, and 98 of 98 runs passed. Their assertions are unchanged. The guess, not confirmed, is that the runtime fires expired timers of one `synctest` bubble on several threads with one race context.

## Second review

Another reviewer (a model) that wrote none of the changes read the difference from 0d16a283 to c4473b7f, and the
edits of the previous section. It ran no test and no upgrade.

### Version gates

No gate is missing.

- Rows for overflowing vacated writes, `Deletion.FollowsGap`, the new fields of `TargetCheck` and `DirectoryMove`, the
  prefix in a draft's reply and the export of a waiting `chown` depend on version 5, or on a value that only it stores.
- `namespace.find_lock_holder`, `namespace.keep_unpublished`, `admin.check_lineage`, the new step of a recovery and the
  new records in the bucket wait for version 5.
- A gateway of version 4 can ignore `PrecedesCreate` and `AwaitsBucket`. `MayBeReplaced` is cleared before the command.
- The adoption of a former cluster's save and the restored overwrite id of an NFS host use commands of version 4, whose
  effects are unchanged.
- One change has no gate: an empty name has no former file. Its [entry](../bugs/empty-name-read-a-forwarding-record.md)
  says that no gateway proposes such a command, and `checkLocation` does refuse that name.

### Weaker checks

| File | What is weaker | Prescribed? |
|---|---|---|
| `test/nfs/exerciser_test.go` | The timeout of 5 minutes applies to each 20 of the 1,000 operations, so only a lack of progress fails. It was changed after a timeout under load. | No, and it stays. The emulated guest is shared with seven other tests, so one timeout for the whole run asserted a speed. Each operation and its check are unchanged, and a hang still fails. The seed stays fixed so that CI is repeatable, and `-exerciser-seed 0` draws new ones. |
| `test/nfs/random_hosts.py` | With `-hosts-interrupt`, which CI does not pass, a read of the report may fail with `EIO` or `ESTALE`. | No. `docs/nfs.md` lists that limit, but a gateway's failure should change no answer. It was [narrowed later](../bugs/nfs-errors-during-repeated-takeovers.md). |
| `test/nfs/random_hosts_test.go` | The same number of steps is drawn from 9 kinds instead of 6, so each earlier kind runs less often. The final checks are stricter. | Neutral |
| `verify/check/failures.go`, `verify/soak/incidents.go` | An early error is also excused by measured starvation, or by an excused timeout of the same process. | Yes: both can fail handles. |
| `verify/check/conflicts.go` | A PUT that a backup's rename has moved may become a conflict copy if another object request follows. | Yes: moved content loses to the bucket. |
| `verify/run.go` | A setup that starvation has made time out gets 3 attempts. | No. It has been [narrowed](../bugs/verify-start-on-a-starved-machine.md) to the errors that the load would excuse too. |
| `verify/convergence.go` | Every directory is listed before the probe, so the healing of lost events starts earlier within the same limit. It was changed after seed 72006 had failed. | Yes: the 60 s count from a listing. |
| `test/permissions/kept_permissions_test.go` | The feed is stalled in the used directory, so the order in which a gateway reads the first version is no longer run. | Partly: unknown permissions are the narrowest. No test here asserts that result. |
| `membership/retry_budget_test.go` | GOMAXPROCS 1 allows fewer interleavings. | No |
| `test/fuse/mapped_pages_test.go` | The test that only logged a stale mapping is gone, so that suspected bug has no test. | No |
| `test/nfs/loggers_test.go` | `TestFirstPageOfALockedAppendIsNotPublishedAlone` became an expected failure when its fix was undone. | No: the bug is open again. |
| `test/fuse/timeouts_test.go` | The test without the bucket makes 10 calls of each kind instead of 60, and counts requests instead of relying on the script's timeout. Timeouts of lookups add up again, as an expected failure. | No |
| `test/permissions/former_permissions_test.go` | An upload precedes the next `chmod` by a second, and a move has its marker before the wider `chmod`. The other orders are no longer run there. | The first: that order is unknown. The second: no. |

### Other changed files

| Files | Result |
|---|---|
| `verify/check/{answers,convergence,durability,killed,linearizability,retention,check}.go`, `verify/{report,variants}.go`, `verify/workload` | Stricter: timeouts need a cause, a gateway's fault excuses no early error, an outage allows 5 s instead of 8, a lock counts until its release, trees lose their exemptions, and replicas are compared. A save with shared opens counts from its write, as prescribed. |
| `verify/check/check_test.go`, `verify/soak/incidents_test.go` | They follow those rules. Histories without a timeout ignore availability, as before. |
| `bench/claims/{actions,expectations,final,visibility}.go` | Stricter: a failed action excuses only its own names and one copy. |
| `admin/drafts_test.go`, `test/nfs/scripts_test.go`, `test/permissions/pending_permissions_test.go` | New expectations, all prescribed: a waiting `chown` is shown and exported, and an edit that loses gets `EIO`. |
| `namespace/replacement_test.go`, `test/deployment/copied_gateway_test.go`, `test/fuse/{mounts_of_two_users,timeouts}_test.go`, `test/known/{cluster,kernel_cache,opens}_test.go`, `test/nfs/known_issues_test.go`, `test/permissions/known_bugs_test.go`, `test/sync/{late_events,export_scheduling}_test.go` | Expected failures became tests of the fixes, or narrower expected failures. |
| `test/known/mappings_test.go`, `test/permissions/cached_permissions_test.go`, `e2e/status.go`, `recovery/partial_outage_test.go`, `engine/target_check_test.go`, `verify/faults`, `test/contract/own_truncations_test.go` | Stricter. |
| `test/differential` | The model decides more cases. It newly rejects a case of the programs with lasting mappings, and an inherited read after any later lock. |
| `buckettest/seaweedfs.go` | The model hides `.uploads` from one more listing. The reviewer did not compare it with the real store. |
| `test/sync/deletes_and_renames_test.go`, `test/fuse/mount_point_test.go`, `bucket/{hedge,read_limit}_test.go`, `health/feed_lag_test.go`, `test/formats`, the remaining fixtures | Equal. |
| `test/fuse/round_trips_test.go` | Only the change that the first review lists. |

Three expected failures still only log, and cannot fail once their bugs are fixed: two in
`bench/scenario/known_overload_test.go`, and one for kernels before 6.18 in `test/contract/directory_moves_test.go`.
The first two were later replaced by tests that can fail, and the third lost its exemption.

## Review of the mount's checks

A reviewer (a model) that wrote none of these edits checked them. The restorations are its own, and nobody has reviewed them.

| Check | Verdict | Now |
|---|---|---|
| The retry in `checkCloseDuringSiblingSave` | The edit was needed: an `fsync` publishes another handle's write only if the file was empty, so only the first attempt could succeed. But it left the content of failed attempts unchecked. | Each attempt checks its content on another host. With the product's fix removed, 3 of 3 runs failed. |
| `hadUnsavedWrites` in the model of a handle | The rule is right: only unsaved bytes prevent the advance. But the model asked the product's own flag which writes are unsaved, and did not check what became of the others. | The model tracks that itself, and requires that followed writes outlast the next save, unless a later rewrite or a missed save has replaced them. |
| The timeouts without the bucket | Counting requests is stricter than the script's timeout, but 10 calls are a smaller load. | Both 10 and 60 calls run, and both count. |
| The stale mapping | The deleted test asserted nothing. | `-check-mapping` makes the same program assert it. That assertion passed 8 of 8 runs under load. CI omits it, because the mount waits only 50 ms for that page, so it would assert a speed. |
| The differential model omits an inherited read after any later lock | Too wide. | Only a lock of a process that has that handle counts. |
| It omits a read of changes that the caller has inherited only by a mapping | Right: the contract speaks of an inherited descriptor, and the earlier model had no lasting mappings. | Unchanged |
| It omits other ambiguous inherited reads and guarded rewrites | Right: the contract orders neither two inherited descriptors nor two saves of one unlock. Both rules are new, and the invariants cover those programs. | Unchanged |
| Round trips: 6 for a create, 9 for a replacement | Right: the contract requires the bucket's current version at a create and at a rename. Of [the ways to avoid that wait](../bugs/create-ignored-earlier-put.md), one was not built, and the others give wrong results. | Unchanged |

The model of a handle has also been [corrected for previews](../bugs/model-of-a-handle-failed-rarely.md), and the differential model predicts two new merges of lock holders.

## Third review

A reviewer (a model) that wrote none of the changes read the difference from 4fcc6931 to 64205593, and ran single
tests. It ran no upgrade, and read the changes of the mount and the NFS server only for their formats. Nobody has reviewed its three edits of tests.

### Version gates

No gate is missing.

- The index of locks, `Directory.HasDeletedMarker`, `Entry.WasRead`, `Entry.InheritanceTime`, `FormerPermissions.WasInherited`, `Metadata.Preceding`, deferred corrections and their
  times, the cause `recovery`, the pending move at an export and the copy of unproven bytes depend on version 5, or on a value that only it stores.
- `HasReadWriteOpen`, the new fields of `StoredView`, the settings in the ownership record and revocations by name are written only in version 5.
- `Import.HasFormerPermissions` and `Listing.HasDeletedMarker` can be in a command of version 4, which ignores them.
- From reading: a directory that version 4 has marked for another read lacks `WasRead`. If its marker is imported after the
  finalization and before that read, its earlier uploads get no correction.

### Weaker checks

| File | What is weaker | Verdict |
|---|---|---|
| `verify/check/queued_calls.go` | During an outage and for 10 s after it, `EIO` may come early within 1 s of a timeout on the same mount, or of another such error. That process's handles may then fail. | Permitted: calls wait *up to* one timeout. It is wider than the mount's rule, which covers only lookups and changes in the same directory. It stays, because the history has neither the kind nor the directory of a call, and the former rule hid its own false alarm in 29 of 30 runs. A narrower rule was not tried. |
| `test/operations/disks_test.go` | Without a handover in 15 s, the delay of a sync grows from 50 to 125 and 250 ms. | Not prescribed. Only a unit test now requires that 50 ms count as slow. The former test failed on a starved machine. |
| `test/nfs/random_hosts.py`, `random_hosts_test.go` | A version of the ledger may end within a record at a page. The log of an NFS host may have 8 broken records, and must still have every byte. | Not prescribed: P2 forbids both. They are the open bugs of two expected failures, and the strict check would fail in some runs. |
| `test/locks/record_merges_test.go` | `TestLockedRecordDoesNotOverwriteAnotherHoldersZeros` became an expected failure when its fix was undone. | Not prescribed: [that bug](../bugs/exported-hole-stopped-an-advance.md) is open, and wider than in 4fcc6931. |
| `engine/bucket_test.go` | A write keeps its date across a part count and across versions that were never current. | Right: neither changes the current bytes. |
| `engine/renamed_marker_test.go` | Seed 1656054 gets 40 schedules instead of a search of 5,000, beside a new simulation of its causes. | The former search was run once more, and found no violation. |
| `bench/scenario/known_overload_test.go` | It is deleted, so no test runs that burst. | It required only that the run returned no error. Its replacements can fail, but show mechanisms instead of latencies. |

### Other changed files

| Files | Result |
|---|---|
| `verify/run.go`, `verify/check/failures.go` | Stricter: a setup is repeated only after its own starved timeout. |
| `handle/model_test.go` | The former expectation contradicted the contract, since a close publishes only its own writes. The new one is exact, and the rule for followed writes is stricter. |
| `test/nfs/random_hosts.py`, the read of the report | Stricter: the open must succeed, and the report must have changed. |
| `session/save_test.go`, `test/contract/directory_moves_test.go`, `test/permissions/former_permissions_test.go`, `test/fuse/{timeouts,mapped_pages}_test.go` | Stricter. |
| `test/differential` | It omits fewer inherited reads, and predicts two merges. Its limit of undecided calls is unchanged. |
| `namespace/lease_end_cost_test.go`, `test/contract/own_truncations_test.go`, `test/nfs/known_issues_test.go`, `test/permissions/known_bugs_test.go` | Expected failures became tests of the fixes, or narrower expected failures. |
| `test/sync/{feed,late_events}_test.go`, `test/nfs/{expected_close,equal_requests}_test.go`, `recovery/{races,recover}_test.go`, `pki_test.go`, `enrollment_test.go`, `state/pending_test.go`, `health/directory_lag_test.go` | Equal assertions. |

### Races of the new tests

Most new end-to-end tests ran 3 to 10 times at a load average of 100 to 220, and none failed. Most new programs of `test/{contract,locks,known}` also passed with random pauses
of 0.4 s between their lines, and those of `test/nfs` with 2 s around each step. Three races were found by reading, and had not been seen to fail. No assertion has changed.

| Test | Race | Change |
|---|---|---|
| `TestFileOfADeadHostAndGatewayCanBeOpenedAfterItsLease` | If another reply is dropped first, the kill precedes the staging, and the bug does not show. | It makes another attempt. A forced early kill needed two. |
| `TestRestoreDatesAnImplicitDirectoryByItsOldestKeySinceItWasLastEmpty` | Two slow runs of `sync` let the gateways write the deleted marker again. | No `sync` separates the deletes. It still fails without its fix. |
| `TestTimeoutsOfManyCallsInOneDirectoryDoNotAddUpWithoutTheBucket` | Its 60 saves had one timeout, and all started again if one took 2 s. | Each has its own attempts. |
