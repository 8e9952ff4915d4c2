# Permissions that no object states are stored in records, ahead of their use

**Problem.** An object write without attributes keeps or inherits permissions that only the cluster has. Cluster
version 3 stored them by copying the object onto itself, 10 s to 6 h later ([history](../bugs/unstored-permissions.md)).

| Case | On af914e5 | Test that failed there |
|---|---|---|
| tools/10 | A PUT over a `0600` file, the erasure of the older version and a new cluster give `0644` | `TestKeptPermissionsSurviveTheLossOfTheClusterDirectlyAfterTheImport` |
| tools/10 | `chmod 777` of a `0700` directory and a new cluster give its files `0666` | `TestInheritedPermissionsSurviveTheLossOfTheClusterDirectlyAfterAChmod`, `TestWiderRootWaitsForThePermissionsOfItsEntries` |
| runbook/07 | `restore` into that interval opens the file | `TestRestoreDirectlyAfterAnUnlinkKeepsPermissionsThatNoVersionStores` |
| retest-gateway/02 | A client erases its version, and the copy keeps the bytes current | `TestDeleteOfAPrivateVersionByItsIDRemovesItsBytes` |

**Decision.** One rule: the bucket has the narrower permissions before the cluster does anything that depends on them.

- A record is an empty object whose key hashes the key, version id and ETag. That is the format that archived objects
  already had, so their records still apply. It cannot reach a later file, and it holds no name and no bytes.
- The state machine refuses an import whose result the bucket would expose. The engine then writes the record and
  repeats the import. The comparison is atomic with the import, so a concurrent `chmod` cannot slip between them.
- The export of a marker with changed permissions first writes the records of the entries, and waits for the markers
  and the exports that protect the others. The key's mark is the durable queue, so `sync`, `drain` and `status` cover it.
- It fails closed: without the record the old content and the old marker stay, and the key is reported as stuck.
  A record that the store withholds makes its file unreadable.

**Cost.** An ordinary PUT makes no further request, query or commit. A PUT over a private file makes one PUT and two
commits more, where it used to cause a copy, a version and an event. A `chmod` of a directory costs two HEADs and a PUT for
each imported file that it would expose, and its marker waits for them. Those times were not measured.

**Reading.** An earlier attempt was dropped because each HEAD of an object without permissions needed a second one. The
cluster knows the records that it wrote, so only a version that precedes the node's newest term is looked up: a new
cluster and a recovery start new terms. One listing per term spares even those lookups in a bucket without records.
`recover`, `restore` and the checks always look. So does the first `stat` of a PUT under the old prefix of a move, whose
predecessor has left with its entry. I had overlooked that reader at first.

| Option | Why not |
|---|---|
| A stored queue, and a worker that writes the record just after the import | A host can see the file before the record exists, so the interval shrinks but remains |
| Read the entry before each import, and decide in the engine | A query for every ordinary overwrite, and a race with `chmod` |
| A watermark in the bucket; after a total loss, newer objects without attributes get `0600` | With records ahead of imports, it would protect only a PUT that no gateway has imported and whose older versions are gone too. The bucket then equals that after a DELETE and a PUT, which is a new file by the contract. Every object that clients write during the outage would become unreadable for its users. It would also be incomplete: a live cluster discards the events of unused directories, so the same sequence there passes any watermark |
| The former permissions, with their times, in the marker itself | It needs no record for inherited files, and would also cover those that no host has listed. But an implicit directory has no time, and the store's clock has a resolution of 1 s, so a `chown` and a PUT in one second have no order |

None of those four was built.

**Open.**

- A marker that an object client changes cannot be delayed. Its records follow after 0.1 s, from a queue in memory, and
  otherwise with the periodic check.
- Nothing deletes a record whose version has expired. Each is an object of 0 bytes.
