# A racing touch, a read-modify-write or a resolution reverted a restriction

- **Found by** an independent tester (a model).
- **Symptom:** A `touch` made a document `0666` again that an object client had just restricted with a copy in place.
  The documented `update_document` undid a `chmod` and `chown` that happened during its transformation. `conflicts
  resolve --keep copy` gave the document the permissions of the time of the race.
- **Cause:** A change of permissions keeps the ETag, so the conditions of both sides passed. The resolution was a plain
  rename.
- **Fix:** A write changes only the permissions in which it differs from the version that it started from. For a PUT
  that is the newest earlier version with its `duplexfs-export` id, and an export then corrects the object. A version
  below an export that has its base's ETag passes its changes to the file; where a program has changed the same item,
  the mode only loses bits. A resolution first gives the copy the document's permissions.
- **Rejected:** Comparing with the original export. A client that changes a mode and changes it back, while it passes on
  the id, would lose the second change. Not built.
- **Cost:** A PUT that passes on `duplexfs-export` costs a listing and usually one HEAD. A PUT that repeats the
  attributes of a version without that item still states them, so the example now drops them. If another PUT with the
  same id has changed an item in between, the later PUT counts as stating it.
- **Later:** the model test found that `restore` and a new cluster took the permissions of an older version after a PUT
  had overtaken the export of a `chmod`. The import of such a PUT now writes a permission record first.
- **Tests:** `test/permissions/stated_permissions_test.go`, `TestResolutionKeepsThePresentPermissionsOfTheDocument`.
