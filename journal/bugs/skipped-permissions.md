# Two PUTs in quick succession lost the permissions of the first

- **Cases:** objects/07, retest-sync/01, 04, 05 and 06, late-sync/08. **Found by** the independent test of object clients, and the retests of the bucket synchronization.
- **Symptom:** a PUT with mode `0600`, and one without attributes before its import, left a `root 0644` file for good.
- **Cause:** an import read only the current version.
- **Fix:** the import of a version that lacks a permission lists the versions above its base, and takes that permission from them. No event is involved, so the file is never open in between.

A skipped version can precede a `chmod` or `chown` that no version states. `EntrySync.PermissionChange` records each of those until its export, also one to the present values.

| The skipped versions | Owner and group | Mode |
|---|---|---|
| Are at least 5 s younger than that change, or there is none | Theirs | Theirs |
| Can be older | Those of the `chown`, if any | The intersection, after a `chmod` |
| Can be older than the base: it was deleted by id, or the key has an abandoned write | The file's | The intersection |
| Were written over another file than the one that now has the name | As in the first two rows | The intersection |

## Failed attempts

The first fix avoided the listing. It read only the versions that an event or a scan named, and corrected the file when a late event arrived. Each repair of that left another case:

| Case | Symptom | Repair |
|---|---|---|
| retest-sync/01 | A late event reverted a `chmod 600` that had lost a race | A correction could not open the file |
| retest-sync/06 | So `0660` was not applied over `0644` | [A base for corrections](late-event-of-a-group-writable-version.md) |
| late-sync/08 | That reverted an unexported `chmod` | [No base over an unexported change](late-event-and-unexported-chmod.md), which missed a `chmod` to the present mode |
| retest-sync/05 | Without a feed, no event named the version | [A listing for new keys](new-prefix-without-a-feed.md) |
| retest-sync/04 | The directory was renamed before the late event, which then found no file | None |
| objects/07 | The event was lost | None |
| core/01 | The late event of an imported version reverted a `chown` that had lost a race | None. `TestLateEventOfAnImportedVersionRevertsNoPermissionChange` fails before 41c4b96 |

The correction, its command and both hints are deleted.

- **Regression:** SeaweedFS reads the whole directory for each listing, so a `sync` of 3,000 new keys took over 200 s instead of 6 s. A scan now passes the versions of its own page to the import (`TestScanListsNoHistoryThatItsPageHas`).
- **Two more regressions,** found by the independent test of these fixes:
  - gateway-fixes/03: a delete marker counted as the base, so a purge of the base let older versions undo a `chmod`. Only the base itself now counts (`TestPurgeOfTheBaseAboveADeleteMarkerRevertsNoChmod`).
  - gateway-fixes/02: a backlog of over 4,096 PUTs without permissions gave mode `0000`. An import now reads its whole backlog (`TestBacklogOfPlainVersionsRestrictsNoPermissions`).
- **Cost:** one version listing for each write without permissions that an event or a lookup imports, so two requests instead of one. Amazon S3 bills a listing as a PUT. With `--trust-events` the first `stat` makes it.
  `TestBucketRequestCounts` now expects that listing. The time was not measured.
- **Tests:** in `test/permissions/moved_permissions_test.go`: `TestSkippedVersionWithoutAnEventKeepsItsPermissions`, `TestDirectoryRenameBeforeALateEventKeepsPermissions`,
  `TestSkippedVersionRevertsNoUnexportedPermissionChange`, `TestTrustedEventKeepsThePermissionsOfASkippedVersion`, and those of the earlier repairs.
