# Permissions that only the cluster has

[Permission records](../decisions/permission-records.md) have replaced the copies that this entry describes.

Cases operator/05 and tools/10, from the independent tests of the operator's tools. A new cluster showed private files and directories as
`root` and world-readable. The root directory has no marker, and what a PUT keeps or inherits was only in the entry, or in a version that expires.

| Option | Problem |
|---|---|
| Export the permissions at each import | Every PUT would cause a second version and event, which can loop with a client that reacts to events |
| `drain` stores every difference from what a new cluster would derive | One `chown` of a directory would copy every object below it |
| `drain` stores kept permissions, and inherited ones whose loss would expose the file (built) | It visits every imported entry, and waits for its exports a second time |

The root's permissions are in `.duplexfs/root`, which a `chmod` or `chown` writes before it returns. A new cluster creates its root only after it has read that key.

## Without a drain

A lost cluster cannot be drained, so the gateways run the same check themselves.

| Trigger | Covers |
|---|---|
| 10 s after a change of a directory's permissions, or the rename of one that has inherited them | That directory, down to the subdirectories that have their own |
| 10 s after an object write has kept permissions that were not exported yet | That file |
| Every `--permission-check-interval` (6 h), and 10 minutes after an election on the root's shard | Every imported entry. S3 keeps a noncurrent version for at least a day, and a new cluster reads kept permissions from it meanwhile |

A full check and `drain` first read the metadata of each unread directory, and of each unread file that has older versions. They used to skip those, so that
the expiry of such a version opened the file in the same cluster (objects/06, found by the independent test of object clients; `TestDrainStoresPermissionsThatNoHostHasRead`).

Unlike `drain`, these copy an object only if a new cluster would expose it, and wait for each export, so they build no backlog.
Records under `.duplexfs/` would rewrite no object, but each would have to follow renames and deletes, and a stale one would give a new key to a former owner.

Cost: one more version and event for such an object, a scan of the metadata every 6 h, and a HEAD per check for each private file that was never exported by a gateway but has its permissions.
Opening a private directory copies the imported objects that have inherited from it. An upload that spans such a copy [gets its name back](upload-below-permission-copy.md).

Tests: `test/permissions/kept_permissions_test.go`.

## Archived objects

An archived object cannot be copied, and was only logged. Its permissions now go to `.duplexfs/permissions/HASH`, where the hash covers the key, the version id and the ETag.
Such a record follows no rename or delete, and cannot reach a later file. Each HEAD of that version adds them.

Cost: a second HEAD for each object without permissions that is archived, or has been in Intelligent-Tiering for 90 days. The records are never removed.
Test: `TestNewClusterHasThePermissionsOfAnArchivedObject`.

## Open

The cluster is lost before the check. That takes a loss within about 10 s of the `chmod` or rename (6 h if its gateway has crashed meanwhile), or a version that is deleted by id
(`TestKnownBugKeptPermissionsAreLostBeforeTheNextCheck`).

- No check closes the interval: the gateways cannot delay a delete, and can be lost just after it. Only a write for every PUT that keeps private permissions would.
- A check at the event of each deleted version would shorten it. But a client that purges a key, version by version, would then race with the copy, and leave the purged bytes current.

`recover` has [its own check](recovery-of-permissions.md).

A `recover` shows the same interval if a shard has lost all its replicas. With 3 of 5 gateways lost directly after `chmod 777` of 30 directories, 3 imported files went from `0644` to `0666`, and none after a wait of 15 s
(`TestKnownBugInheritedPermissionsAreLostSoonAfterAChmod`).

| Attempt | Result |
|---|---|
| Run the check without the delay of 10 s (built, not kept) | One of three such runs still opened files. `chmod -R` of 1,000 imported files wrote 563 more versions, and `TestRecoveryKeepsPermissionsThatNoObjectStores` failed |
| Let a new cluster inherit from the marker that was current at the object's time (not built) | A marker is exported after its `chown`, so the objects of that interval would belong to the former owner |
