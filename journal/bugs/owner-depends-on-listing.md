# After `chown` of a directory, the owner of its objects depended on whether a host had read them

An object without attributes inherits at its first import, which in an existing bucket is its first use. A `chown` or
`chmod` of its directory therefore reached the objects that no host had read, and not the others. `chmod 777` of a
private directory even opened them.

**Rule:** as on any file system, the call changes only the directory. An object inherits the permissions that its
directory had when its key was created (`engine/former_permissions.go`).

| One rule | Problem |
|---|---|
| Inherited permissions follow the directory | Cheap, and equal in a new cluster. But `chmod 777` of a private directory would open its imported files, which the permission records exist to prevent |
| Only the owner and group follow | The new owner gets each `0600` file, and the mode still depends on the listing |
| The call first imports the subtree, as a rename does | One HEAD for each object, and cluster state for each. A `chown` near the root of a large bucket would never return |
| An object inherits from the version of the marker that was current at its time | It needs no state. But the objects of a bucket whose markers were written last would be more open than their directory |
| **The entry keeps its former permissions with their times** | Constant work for each call. A `chown` no longer gives an existing prefix to a user: that takes `chown -R`, `--default-uid`, or a marker that is written before the first use |

Only the last was built. Both times are the store's. That of a key is its oldest version since a delete, because a PUT
keeps permissions. That of a directory without permissions is the oldest of its first 16 objects.

**Cost.** The first `stat` of a batch of objects without permissions makes one more query, if a directory above them has
its own. Only if a program has changed those, a directory or an object that is newer than the first change costs a
listing. An event in a listed directory costs nothing. The times were not measured.

**Limits.**

- The store's clock has whole seconds, and a gateway's estimate of it is early. So an unread object of the last 2 s before
  the call counts as new, as does one whose event arrives after the call.
- An entry keeps 8 intervals. Later ones merge into permissions that expose none of them.
- The intervals are not in the bucket. A new cluster lets an object inherit again, unless a host has read it and it
  would be exposed. The marker of an object client still reaches each unread object.

**Tests:** `test/permissions/changed_directories_test.go`, of which all but the case that reads first fail before, and
`TestRandomSchedulesOfAChownLeaveTheOwnerOfEachObject`.
