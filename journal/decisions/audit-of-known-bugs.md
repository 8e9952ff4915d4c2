# Audit of the known bugs of the first release

Commit af914e5 had a list of known bugs in two ranks. Rank 1 loses confirmed data, gives a wrong answer, breaks exclusion
or exposes data. Rank 2 is a false error, a hang or a cost. This audit names what covers each of them now.

It matched each row to tests by their names and by the journal. It did not run those tests on af914e5 again. It found one
fix without a test, the rollback of a failed mutation. That now has one, which fails with the rollback turned off.

## Rank 1, gateway

| Bug | Test, or proof |
|---|---|
| A slow PUT drops an exported save | `TestPutThatTakesLongerThanAnyExportKeepsTheSave`, `TestStepOfStoreClockDoesNotHideRacingPut`. Beyond the race window: [impossible](../bugs/put-slower-than-race-window.md) |
| A blind write or an early `rm` drops a write | `TestScriptThatOverwritesAnUnreadPutRetainsIt`, `TestUnexportedSaveThatANonReaderDestroysIsRetained`, `TestArchiverOnAnotherHostRetainsTheSaveThatItLacks`, `TestSaveOfAFileThatAnotherProcessHasRemovedIsRetained` |
| A service that processes each scan duplicates it | `TestServiceThatProcessesEachNewScanAddsNoNameToTheDirectory` |
| `mv doc.bak doc` does not replace the file | `TestRenameOfABackupReplacesALaterPut` |
| Two lock holders after a rename has lost | `TestRenameThatLosesToAPutTakesItsLockToTheName`, `TestDescriptorOfAnotherHostLocksTheTargetOfARenameThatLost`, `TestLockedRenameReplacesANeverSavedFileAfterAPut` |
| Two clusters grant one lock | `TestSecondClusterOnAnOverlappingPrefixIsRefused`, `TestOneOfSeveralClustersThatStartAtOnceServes` |
| The backlog grows without bound under `SlowDown` | `TestSavesSlowToTheRateOfAThrottlingStore`, `TestThrottledPrefixBlocksOnlyItsOwnSaves` |
| A shard that regains its quorum serves old content | `TestShardThatRegainsItsQuorumServesNoOutdatedContent` |
| A slow part copy skews the signing clock | `TestRenameIsExportedWhenPartCopiesOutlastASignature` |
| A rename or `chmod` drops the legal hold | `TestLegalHoldAndRetentionSurviveRenamesAndAttributeChanges` |
| The migration guide opens files that have an ACL | `TestMigrationGuideRefusesAFileThatItsCopyWouldOpen` |
| Permissions widen after a total loss | `TestKeptPermissionsSurviveTheLossOfTheClusterDirectlyAfterTheImport`, `TestInheritedPermissionsSurviveTheLossOfTheClusterDirectlyAfterAChmod`, `TestRestoreDirectlyAfterAnUnlinkKeepsPermissionsThatNoVersionStores`, and those of [moves](../bugs/lost-cluster-during-a-move.md), where one case remains |
| Erased bytes return | `TestDeleteOfAPrivateVersionByItsIDRemovesItsBytes` |
| A squashed host adds names, or reads what it may not | `TestSquashedHostAddsNoNameToADirectoryOfRoot`, `TestSquashedHostReadsNoFileThatItMayOnlyWrite`. An executable: [impossible](root-squash-on-the-gateway.md) |
| Pending checks are only in memory; small races | Seven tests in [their entry](../bugs/pending-work-in-memory.md), and `TestLeaderWhoseClockOmitsAPauseAnswersNoStaleRead`. A large deleted base: [impossible](../bugs/deleted-base.md) |
| A failed mutation commits its partial writes | `TestMutationThatFailsAfterItsWritesHasNoEffect`. It injects the handler, so it uses no processes |
| Five wrong statements of `status` | `TestStatusNamesAPrefixWhoseReadsFail`, `TestLatencyChartShowsSlowReads`, `TestImportLagIncludesImportsThatWait`, `TestStatusIsNotInSyncWhileUploadsFail`, `TestDeniedCanariesMakeTheLagUnknown` |

## Rank 1, mount

| Bug | Test, or proof |
|---|---|
| PostgreSQL and LMDB lose commits | `TestPostgreSQLLosesNoCommitByDefault`, `TestPostgreSQLRecoversOnAnotherHostWithSharedOpens`, `TestLMDBLosesNoCommitByDefault`, `TestLMDBWorksWithSharedOpens` |
| A crash uncovers the local directory | `TestRestartAfterACrashNeverUncoversTheMountPoint`, `TestMountCoversItsMountPointBeforeItReachesAGateway`, `TestGuardCoversTheMountPointBetweenMounts` |
| A reader under the index's lock reads old records | `TestLockOnAnotherFileAdvancesAHandleThatHasRead` |
| nginx serves old bytes, and `tail -F` stops | `TestCachedDescriptorOfAWebServerIsReplaced`, `TestTailFollowsAPutAndAnotherHostsRewrite` |
| An unrequested save publishes half a file | `TestUnlockOfAnotherFileSavesOnlyWritesThatItsLockCovers`, `TestBareExtensionIsPublishedAtTheLastClose`, `TestLinkSavesOnlyWhatItsCallerHasWritten`. Appends that refill a file for over 10 s: [impossible](../bugs/append-timer-rewrite.md) |
| Lock state after concurrent or failed requests | The five tests of `test/locks/flock_conversions_test.go`, `TestTimeoutOfALookupFailsTheLockedHandlesOfItsProcess` |
| `fsync` through a second descriptor saves nothing | `TestSyncFailsOnlyForAnUnlockedEditOfAnotherHandle`, `TestSyncOfAnotherHandleSurvivesTheCrashOfItsHost` |
| An open uncovers a masked file; stale or shared pages | `TestOpensAndSavesDoNotUncoverAMaskedFile`, `TestReopenOfAMappedFileNeverGetsTheMappedRevision`, `TestReopenAfterOpenat2DoesNotCutAnotherReadersSendfile`, `TestSharedOpens`. The rest: [impossible](../bugs/uncovered-mask.md) |
| The mount fails open without tracing | `TestMountWithoutTracingRefusesOtherUsers`, `TestEndOfAnUntraceableWriterLeavesPreviousRevision`, `TestVectoredAppendOfUntraceableWriterIsNotSplit`, `TestRingAdvancesTheFilePosition` |
| A deferred extended attribute reaches the wrong file | `TestLargestExtendedAttributeOfALoserReachesOnlyItsCopy`, `TestDeferredExtendedAttributeOfAWinningSaveKeepsALaterChange` |
| A descriptor misses its own process's rewrite | `TestDescriptorReadsWhatItsProcessHasRewrittenByName` |
| Samba's oplocks give two hosts one lock | `TestSambaClientsOfTwoHostsExcludeEachOther`, with the shipped configuration. To refuse them is [impossible](../bugs/failing-open-without-tracing.md) |

## Rank 2

| Bug | State | Test or entry |
|---|---|---|
| A first listing outlasts the timeout | Fixed | `TestFirstListingMayOutlastTheTimeout` |
| The owner after a `chown` depends on a listing | Fixed | [Its entry](../bugs/owner-depends-on-listing.md) |
| A log makes 2.5 versions a second | Fixed | [Its entry](versions-of-logs.md) |
| An inherited `AES256` header leaves a key stuck | Fixed | `TestEditIsExportedWhenThePolicyDeniesItsInheritedSSES3Header` |
| A KMS or throttling error becomes `EINVAL` | Fixed | `TestKMSErrorsAreNoInvalidArguments` |
| Canaries pile up unreported | Fixed | `TestStatusReportsCanariesThatCannotBeRemoved` |
| A failed refresh discards valid credentials | Fixed | `TestValidCredentialsOutlastAFailedRefresh` |
| The AWS templates mishandle a prefix | Fixed | `TestAWSTemplatesEncodeThePrefixForEachUse` |
| The lifecycle advice omits expired delete markers | Fixed | `deploy/aws/lifecycle.json` |
| All displaced pointers share one prefix | No bug | [Their names are hashes](versions-of-logs.md) |
| Opens of a popular file starve | Open, but halved | [Its entry](../bugs/popular-file.md) |
| A read waits for two timeouts | Fixed | `TestReadFailsAfterOneTimeout` |
| overlayfs and `lsattr` fail with `ESTALE` | Fixed, overlayfs with `--shared-opens` | `TestSharedOpens`, `TestAttributeIoctlsFailWithENOTTY` |
| 32-bit programs get `EOVERFLOW` | Fixed with `--inode32` | `TestInode32FitsNumbersAndCapacityInto32Bits` |
| A rename's cost grows with the open files | Fixed | [The client core](client-core.md) |
| A refused save stops the append timer; the table of reads has no bound; the restore of a directory recurses without a limit | Fixed, by reading the code | [The client core](client-core.md) |
| A name forgets an unlinked PUT after 5 s of the wall clock | Open | A clock that jumps forward just then spares a stale writer one conflict copy. The PUT stays in the history |
| Costs grow with the caller's mappings; its rlimit changes | Fixed | `TestOpensAndSavesDoNotReadTheMappingsOfTheCaller`, `TestLocksAndExclusiveCreatesChangeNoLimitOfTheCaller` |

## The independent scripts

One run of the 14 scripts of `usage` and `stress` on 6df04447, on 4 cores of a loaded machine: 13 held. The one about the
local mount point runs the `umount` of the former systemd unit, and lost 20 of 79 saves. With the steps of today's unit
it lost 0 of 59. The popular file had 276 opens a second, and the slowest took 4.4 s.
