# `recover` from an outdated survivor changed inherited permissions

**Found by** an independent tester (a model): the command exited with 0, and permissions differed in 10 of 40 random trees.
Its model showed 29 of 80 trees with 30 rounds of changes. Most causes were not in the recovery, but in how any cleared or new
cluster derives permissions that no object states.

| Symptom | Cause | Fix |
|---|---|---|
| A directory went from `6:6 0700` to `0:0 0755` | A client had deleted its marker, which the gateways write again only after 20 s | [The version history supplies it](deleted-marker-opened-its-directory.md) |
| Old uploads got their directory's latest permissions, also `0644` for `0600` | The search for the former permissions used a cached entry that still said "unread", and took the history of an ancestor | It asks the shard for such an entry |
| The same after a lookup | The first import of a marker counted as a change, and its correction replaced the former permissions | An entry that was never read sends none, and a key with former permissions gets none |
| An implicit directory got later permissions once its oldest object was replaced | Its age was that of its current objects | Noncurrent versions count, back to the last gap |
| An upload in an implicit directory went from `0600` to `0644` | The recovery's marker, or the first `chmod`, made the keys inherit from that directory instead of its ancestor | The marker lists the ancestor's permissions as its former ones |
| A pending `chmod` opened unread uploads | The recovery's export lacked the latest former permissions | It lists those of the entry |
| A survivor wrote its outdated owner over a later, deleted marker | An absent marker counted as never written | The deleted marker wins |
| A removed directory came back, or a recreated one got the old permissions | The survivor had missed the removal | The directory gets permissions that expose neither candidate, the report names it, and the exit status is 1 |

**Wrong guess:** the correction alone. With it and the deleted markers fixed, 27 of 80 trees still differed. The cached entry
brought that to 10 of 80 (24 rounds), and the age of directories to 4 of 80 (another seed).

**Regression,** found by `TestRecoveryKeepsPermissionsThatNoObjectStores`: that list opened an upload of the second before its
ancestor's `chmod`. A surviving file that the ancestor would expose now gets a record.

**Rejected:** a listing of all versions during the recovery, whose outage would then grow with the bucket. Not built.

**Cost.** A listing of 16 versions at the first `stat` of an implicit directory that is newer than a change of its
ancestor. In a recovery, a HEAD for each ancestor and up to two listings for each marker that it writes. A directory whose only
key was renamed within one second can be restricted and reported needlessly. The times were not measured.

[What stays open](inherited-permissions-that-stay-unknown.md).

**Tests:** `recovery/marker_permissions_test.go`, `test/permissions/deleted_markers_test.go`.
