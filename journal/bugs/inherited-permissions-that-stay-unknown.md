# Open: inherited permissions that nothing records

Independent testers (models) found these. Each gives a file wider permissions than it had.
[The other cases are fixed](new-cluster-opened-unread-objects.md).

| When | Why it stays |
|---|---|
| An unread object was written in the second of a client's wider marker, or in the 2 s before a `chmod` or `chown` | An upload just before the change and one just after it leave equal times in the bucket. Giving both the former permissions denies the new owner each upload that directly follows its `chown`, which `TestChangeOfADirectoryLeavesItsObjectsWhetherOrNotAHostHasReadThem` requires. Letting the call wait for the store's next second would cost `tar` and `chmod -R` up to 2 s for each directory. Neither was built |
| An object client deletes a marker, and the whole cluster is lost before the marker is written again | A fix needs a listing for each directory without a marker, and the rule of `restore`. It was not built |
| A private version is permanently deleted before any gateway has read it, and its event is lost, is discarded in an unused directory, or follows the import | The bucket and the events so far then equal those of a key that never had the version |

`test/permissions/known_bugs_test.go` shows all three.

Seed 9080 of `TestRandomChangesKeepTheLastAcknowledgedPermissions`, one of 200 new ones, failed in 2 of 4 runs. `restore`
gave an upload the permissions that its directory got directly after it, without a report. The guess, not confirmed, is
that the upload and the marker have the same second. No fix was tried.
