# Open: inherited permissions that nothing records

Independent testers (models) found these. The other cases are fixed, [in a new cluster](new-cluster-opened-unread-objects.md)
and [after a recovery](recovery-changed-inherited-permissions.md).

| When | Why it stays |
|---|---|
| An unread object was written in the second of a client's wider marker, or in the 2 s before a `chmod` or `chown` | An upload just before the change and one just after it leave equal times in the bucket. Giving both the former permissions denies the new owner each upload that directly follows its `chown`, which `TestChangeOfADirectoryLeavesItsObjectsWhetherOrNotAHostHasReadThem` requires. Letting the call wait for the store's next second would cost `tar` and `chmod -R` up to 2 s for each directory. Neither was built |
| A private version is permanently deleted before any gateway has read it, and its event is lost, is discarded in an unused directory, or follows the import | The bucket and the events so far then equal those of a key that never had the version |
| A client writes the first marker of a directory whose keys a cluster has read, and that state is lost | The keys get the marker's owner, and its mode unless that would expose them. A first marker must apply to the unread keys, since that is how an existing prefix is handed over, and the bucket does not show which were read. A record for each read key would cost a PUT each. It was not built |
| A `chmod` or `chown` of an implicit directory changes nothing, and the cluster's state is lost | It writes no marker, so later uploads inherit from an ancestor again. A marker for each such call would make every `chmod -R` write to the bucket. It was not built |

`test/permissions/known_bugs_test.go` shows all four.
