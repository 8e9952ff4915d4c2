# Inherited permissions that no gateway had recorded became wider

**Found by** independent testers (models). All were known issues without an attempt.

| When | Cause | Fix |
|---|---|---|
| A program widens a directory, and a new cluster is the first to read an older object | Only the entry had the former permissions | The marker, and the record of the root, list them in `duplexfs-former-permissions` |
| An object client widens a marker, and no host has read the object, or the cluster is lost before its records | Only the current marker counted | The versions of the marker since the last export extend that list. A client's marker still restricts older objects, and its first one still applies to all |
| The event of an upload arrives after the `chmod` | An event skipped the former permissions | One that is at least 1 s old reads them |
| A private version is permanently deleted before its import | Its successor inherited from the directory | At a new key, an announced version that is gone leaves the mode only its owner's bits |
| The cluster is lost during a move out of a widened directory with over 1,000 unread keys, or out of the root | The search for leaving keys gave up | The shards' walks and marks decide. The directory gets its record, and the root stores what both modes permit until the moves end |

**Rejected:** deriving a program's changes from the versions of the marker too. An export follows its `chmod` by the
export delay, noncurrent versions expire, MinIO keeps none, and a directory without a marker has none. Not built.

**Cost.** The first `stat` of objects without permissions makes one more query. Once for each gateway and marker it also
makes a HEAD and a listing, unless the directory has not changed since its `mkdir`. The export of a changed marker does
the same. The times were not measured. A second marker of a client no longer gives the objects since its first one to
another owner. A client that erases the first version of a key before its import gets a private file.

**Regression,** found by an independent tester (a model). At first every running or stuck move held back the root, so a
`chown` of it stored `root 0700`. Only a move into a private directory counts now, unless a marker above its old keys
protects as much. Requiring such a marker of the moved directory itself still failed the tester's script. An old key that has been copied, and whose delete is stuck, no longer counts.

[What stays open](inherited-permissions-that-stay-unknown.md).

**Tests:** `test/permissions/former_permissions_test.go`.
