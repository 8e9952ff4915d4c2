# Review of the checks that were changed after a failure

**Found by** the independent review of the checks, whose author wrote neither the checks nor the changes.

## Not as strict, and tightened

| Check | What it could hide | Now |
|---|---|---|
| Engine oracle, late writes (3760ed3, d0dd8b0) | The loss of a save in its race window, if a late write covered it | The race rule applies to the covered version |
| `ENOTCONN` in `verify` (5e4b2eb) | Any disconnection after one kill of that mount | The kill explains it only until the client has used the new mount, or for an old handle |
| Differential invariants (5c54b8b, ee0535f, 9153ed4) | A handle that loses its own writes at any lock or unlock. After a lock, a write through a reopened descriptor excused the loss of all earlier bytes. Failed locks never counted | Only a grant counts, and for own writes only if another open has changed the file. A reopen is no truncation |
| Soak | A write that takes 3 minutes without a fault; failures without a cause; false `ENOENT` | 60 s between faults and at the end. Each failure needs a fault. Unchanged with `--cluster` |
| `bench overload` (5498521) | Any number of dropped actions | Reported as `dropped_actions`, which is a missed limit |
| `moved_directory_test.go` (f3e7352) | Everything before Linux 6.18 | It runs there, logs `ESTALE`, and requires that a retry succeeds |
| Seeded `recover` test (2d1a8f6) | A loss between the crash and the suspension | Both snapshots. With 5 gateways the early one only logged [missing-rename](../bugs/missing-rename.md), which lost a document in 2 of 20 runs. It now binds there too |
| Lost gateways behind a partition (ac73745) | An exit later than 10 s; no service after that recovery | The deleted test is back beside its replacement |
| `lock-scope.py` (b606cd3) | That a child's POSIX lock now advances the handles that it shares with its parent | Asserted |
| `TestGatewayWhoseDiskIsSlowWheneverItLeadsIsMarkedSlow` (2f0451d) | A slow gateway that never hands over a shard | The handover is required again. The mark is required only by the fourth one |

## Exact, but for changed behaviour

| Check | What it accepts now |
|---|---|
| `lock_names_test.go` (4a1bc5a) | After an object delete, the inode stays with the name only while it is locked. A later lock through an old descriptor gives `EIO`. There are never two holders |
| `TestPutOnHardLinkLeavesTheLockWithItsName` (57b9ed7) | The lock holder's racing edit goes to the other hard link instead of a conflict copy |
| `TestRenameOverPlainNameKeepsMetadataOfMovedFile` (09d02f2) | Its two PUTs were swapped. The former order makes a needless conflict copy in 3 of 4 runs: `mv` of an object over a newer one that the host first saw in the last second |
| `own-saves.py` (f833db9) | A conflict copy where ext4 mixes two rewrites |
| `waitForRaceWindow` and the oracle's `isUnconfirmed` (09d02f2) | A needless copy after the race window, until the gateway has confirmed the save. The oracle became stricter about losses |
| `TestUnlockSavesRewriteThatAnotherThreadBegan` (bc16d82) | An unlock publishes a rewrite that another thread has paused for 1 s |
| `last_import_test.go` (324e51d) | One row per removed key, without expiry |

## Still weaker than the promise

- The oracle lets object readers see a late export (K8), which no client of S3 can prevent.
- The differential model was fitted to the mount (88f28cb, 0dde466, 1f9cb47, 28c2395, b5ffdae). Only the invariants judge the programs that it rejects,
  and they do not check the survival of writes to a removed file. `removed_files_test.go` has fixed cases of that.
- Under a lock on any file, an earlier truncation takes effect with its handle's next write, and replaces another writer's save without a copy.
  [mount.md](../../docs/mount.md) says so. Without this exemption, seed 1297 of the invariants fails.
- The commands of `TestRecoveryMovesSubdirectoriesThatTheWalkHasNotReached` have 5 minutes instead of 1 (51c30c3). That hides only a slow `recover`, which no promise bounds.
- Tests wait for the gateways' probe of the bucket (51c30c3). That hides that a store fault during a gateway's start keeps it from accepting changes.
  P7 permits the refusal.
- `recordAmbiguousUploads` permits only a needless copy. The test for a loss precedes it.

The tests of K14 and clients/04 only logged their bugs. Both now assert.

## As strict

The fault windows of 52b9fbf and d13a3c4 (the recorded partition is real, and no fault excuses a wrong answer); the goroutine limit of 27125f1 (16 more, but from an earlier
baseline); `deleted_versions_test.go` (the cached case has its own test); `reservations_test.go` (deleted with the mechanism; `absent_host_test.go` now permits no loss);
the former expected-failure tests of KMS copies, renames during exports and maintenance pages. The remaining `t.Skip` calls need root, io_uring or the simulated store,
or discard a generated input.

## Found with more seeds

CI runs 5,000 seeds of each engine simulation. Higher seeds found [a lost upload](../bugs/upload-below-repeated-export.md) and [gaps of the oracle](../bugs/engine-oracle-gaps.md).

CI runs 300 differential seeds. Seed 3971 of the invariants shows [append-reader](../bugs/append-reader.md). Among 2,000 seeds of the model, 993 (an empty conflict copy)
and 1187 (an old size after an unlock by `close`) failed in every run. 1187 had [two causes in the mount](../bugs/fstat-after-lock-close.md), and still failed after the fix of the first.
In 993 the model was wrong. [differential-test](differential-test.md) has these and the later seeds.
Seed 4748 of the invariants shows [repeated-truncation](../bugs/repeated-truncation.md). Seed 3996 once gave a mixed or short read beside another handle's
truncation and append, and passed 3 further runs.
