# A `chown` that waited for a save was lost with the cluster, and failed `sync`

- **Found by** an independent tester (a model). It was a known issue.
- **Symptom:** root gave away a private file during another program's unsaved overwrite. A new cluster on the bucket
  showed the former owner, however long after the call. `sync` failed until the writer saved, and whether a `chown` by
  another host waited at all depended on what its leader knew, so one test accepted both results.
- **Cause:** the export stated the stored permissions, because the new owner must not read the overwritten bytes.
- **Fix:** the loss of a cluster abandons every overwrite, and then the changes of other programs apply. So the export
  states that result at once. If the owner differs, the version has `duplexfs-pending-owner`, and the history shows it
  only to root. The tools no longer list the wait.
- **Rejected:** exporting what both sets permit, which gives the file to root and still drops the `chown`. Not built.
- **Cost:** one copy in place for each such change. `restore` of that version gives the new owner the old bytes, as the
  death of the writer does.
- **Tests:** `test/permissions/waiting_chown_test.go`, `TestSyncExportsAChownThatWaitsForAnOverwrite`.
  `TestConflictCopyHasThePermissionsThatAnotherHostHasSet` requires again that `sync` succeeds.
