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

These checks are weaker, and stay so:

- **Round trips.** The limit of a create rose from 5 to 6 and that of a replacement from 8 to 9, and one HEAD of a rename
  counts as overlapped. That is the cost of starting from the bucket's current version.
- **NFS exerciser.** It runs the seed that had failed instead of a new one, so CI explores no new programs.
- **`TestOwnerThatAPrivateDirectoryExcludedReadsNoRetainedCopyAfterItsRemoval`** now waits for the copies after `sync`. It
  had failed once for an unknown cause, and would no longer notice a `sync` that returns before such an export.
- **`TestConflictCopyHasThePermissionsThatAnotherHostHasSet`** accepts both results of `sync` after a `chown` or `chgrp`
  beside an unsaved write. The final permissions are checked as before.
- **The differential model** leaves ambiguous reads of inherited changes and guarded rewrites to the invariants. The limit
  of `TestModelDecidesMostCalls` is unchanged.

Two of these are exact again, and nobody has reviewed that change:

- The test of the retained copies requires both in the bucket when `sync` returns. It passed 60 of 60 runs at a load
  average of 300 to 900, so the cause of its one failure is still unknown. No way was found for `sync` to miss such a
  copy, whose mark commits with it. The test's shell glob took a failed listing for an empty one, and now fails with the error.
- The test of the conflict copies requires that `sync` succeeds, since [a waiting change is exported](../bugs/waiting-chown-lost-with-the-cluster.md).

## After the review

A full run at a load average of 330 failed five tests and hung one. Two had races of their own, and now force their order. Their assertions are unchanged, and nobody has reviewed the change.

- `renameDuringImport` took a late HEAD of an earlier event for the rename's check, and then waited without a timeout.
- `TestPutKeepsPermissionsThatNoGatewayHasRead` let a gateway read the first version in its used directory.

The other four are unchanged. The NFS exerciser and `TestListings/offsets-survive-changes` timed out, and the feed of `TestImportBacklogOfOneDirectoryDelaysNoOther` went stale.
`TestKnownBugObjectBelowUploadsIsNotListedOnSeaweedFS` did not show its bug, which was not traced.

Under `-race`, two tests of `membership/retry_budget_test.go` aborted inside ThreadSanitizer (`CHECK failed`, or SIGSEGV) in nearly all of 64 runs, with no report of a data race.
They now run with GOMAXPROCS 1, and 98 of 98 runs passed. Their assertions are unchanged. The guess, not confirmed, is that the runtime fires expired timers of one `synctest` bubble on several threads with one race context.
