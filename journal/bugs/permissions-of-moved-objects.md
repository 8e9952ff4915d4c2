# A directory move opened private files that no host had examined

Found by the independent tests of object clients (objects/01, 04, 05) and of the operator's tools (admin/01). The tests are in `test/permissions/moved_permissions_test.go`.

An object write without permissions keeps those of an older version of its key. A move copied an unread object as it was, so the copy had another history.

| Case | Symptom | Fix |
|---|---|---|
| objects/01, 04, 05 | A private file or subdirectory was `root 0644` or `0755`: at once, after another PUT, or in a new cluster | The copy states the permissions that the older versions of its source supply |
| admin/01 | After `rm -r current; mv next current`, private entries had the permissions of the removed ones | The copy names the version that it replaces in `duplexfs-boundary`, and each search ends there |
| From the code | A PUT to the new key before the copy, and the conflict copy that it caused, were public | Both entries refer to the version at the former key |

- **Rejected:** ending a search at each export. One whose attributes do not fit into 2 KB needs the older versions.
  Stating inherited permissions in each copy needs the markers of all ancestors, which the worker of a key must not wait for.
- **Cost:** a HEAD, a version listing and a HEAD per older version for each moved object that is unread and can have older versions. That includes the last key of each page of a listing,
  so `TestImportedSubtreeNeedsNoListing` now permits a move one scan per page. Each search that finds older versions costs one more HEAD. The time was not measured.
- **Not done:** a marker that an earlier release has imported is still copied as it is.

The new operation shifted the seeds of `TestNoCommandSequencePanicsInApply`, which then renamed a marker by its empty name. The command now refuses that, as the gateway already did.
