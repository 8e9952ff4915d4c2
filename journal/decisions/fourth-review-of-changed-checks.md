# Review of the checks that changed after b4d552a

**Found by** a fourth independent review, whose author wrote none of the changes.

## Not as strict, and tightened

| Check | What it could hide | Now |
|---|---|---|
| The checker's `canLoseToSave` (61e347e) | The return of a replaced PUT as a conflict copy, after an unlink by a process that had read its replacement | A read that began after the mount showed the PUT excuses no copy. `TestEachDefectViolatesItsPromise` has that case |
| Engine oracle: a rename's target without a file, an upload during an export, a version below a late write (74578d8 and later) | The return of replaced bytes under an ordinary name | Each permits only a conflict copy |
| Engine oracle: an upload above a late write | The loss of any version that the late write hides, also of a save | Only an object client's bytes count as replaced, and not if the export above the upload has them |
| Engine oracle: `findOriginalVersion` | The loss of a save that is exported again above a late write or a copy, to a PUT in its race window | Only an object client's bytes lose the window across other versions |
| `TestSkippedVersionRevertsNoUnexportedPermissionChange` | Both PUTs had become empty, so they had one ETag. No variant had a PUT with the file's initial mode | Different bodies, and that variant |
| `sendRequestsToPage` (7b30841) | A page without `Last-Modified`, which takes another path | Pages with and without it |
| `TestRestoredFileInheritsNothingFromAnOpenedDirectoryOnSeaweedFS` | A `restore` that reports success for a file with unknown permissions | The failure and its message are required |
| `TestRecoveryKeepsPermissionsThatNoObjectStores` (983df78) | Its new denial of permission records also applied to `recover` | The denial ends before `recover` |
| "cached read after the write" (deleted by d703b10) | A regression for a writer that opened before the reader. Its replacement has the other order | It is back beside the replacement |
| `TestDirectoryRenameWithoutAFeedListsOnlyChangedSubdirectories` (2ddce4a) | A deleted key that the rename restores | One key is deleted |

The narrower oracle passes all tests of its package, and seeds 2,000,000 to 2,014,999 of each random simulation. Seed 959503 was missing from the repeated seeds.

The last row found [one defect](../bugs/emptied-subdirectory-in-rename.md), which b4d552a has too.

## Exact, but for changed behaviour

| Check | What it accepts now |
|---|---|
| `TestUnansweredDeleteRestoresNoEarlierUpload` (61e347e) | A new process unlinks the file. One that has read an earlier batch keeps the last as a conflict copy. Fault and assertions are unchanged |
| `TestBucketRequestCounts`, and the two tests that hold listings with `KeySuffix` (41c4b96) | An import lists the key's versions, and waits while that fails. The scan is still held |
| `TestClockOutsideCertificateValidityIsRecognized` | Certificates start in 1970, so only an earlier clock causes the error. The assertions are unchanged |
| `restorePrivateFile` | It removes the records of markers, so its tests still cover unknown permissions. `marker_records_test.go` covers the records |

## Still weaker than the promise

Three of these were tightened later: [the soak](../bugs/soak-lost-event-keys.md), [the omitted calls](differential-test.md#optional-conflict-copies) and [`O_EXCL` with `O_TRUNC`](../bugs/exclusive-truncating-open.md).

- The soak (f06ba39): after one fault that drops events, each name of the final comparison has 60 s from its first check. That includes names that lost no event,
  or that a host had looked up before. The soak does not record which events were dropped. The limit for sampled writes is unchanged. Judged by reading.
- The differential model omits more calls: some truncations and removals after hidden writes, and some writes of read-write streams. Seeds 0 to 999 have 79,028 operations at d2c34bd, and had 79,346.
  Its new rules were fitted to the mount. That of hosts/07 requires one more conflict copy, and omits the programs in which the copier saves twice or may have read its writes.
  The invariants are unchanged, and still ignore removed files.
- `TestMovedDirectoryIsFoundDuringRenamesByPath` needs one series of 8 lookups in 100. It detects the former bug, but would pass if a third of the lookups failed.
  The expected-failure test of known/01 now uses `renameat`, and only logs, as before.
- The variant "empty size" of `TestArchiverOnAnotherHostKeepsTheWritesThatItCouldNotSee` became an expected failure (d2c34bd). That write is lost again.
- The checker's `canOverlapExport` permits a conflict copy of any PUT that a delete marker follows before the next export. That rule is older, and permits no loss.
- The model follows the mount in two more predictions (e089d57). An open with `O_EXCL` and `O_TRUNC` no longer counts as a truncation, so the model accepts
  that such a sequential writer continues inside bytes that it has not read. A published truncation to 0 protects no later save. Judged by reading.
- The oracle takes `MayOverlapUpload` from the gateway's own record. That permits only a needless copy.

## As strict or stricter

- `omitLockedLosers` removes two tokens from the replaced ones, so both must survive. A losing rename without a lock was always judged so.
- A copied marker and a PUT of a marker have equal bytes.
- The checker requires that a PUT survives the unlink by a stale reader.
- `TestUnlockWaitsForRewriteThatAnotherThreadContinues` has its 400 ms again, and a variant with a truncation.
- `getPlacements` reads the leaders that it had assumed, and still waits until each gateway leads its share.
- The seeded `recover` test asserts the early snapshot with 5 gateways too. "truncation after the save" requires the hidden write.
- The deleted test of K15 only logged. Its replacement asserts, with another trigger. The former trigger passed one run with an assertion.
- The other former expected-failure tests assert the correct result of the same sequence. The mocks' new headers and the SeaweedFS proxy's new defects change no assertion.
