# On MinIO, a plain PUT of a private directory's marker made `recover` open it

- **Found by** an independent tester (a model).
- **Symptom:** a client PUT the marker of a `0700` directory without metadata. `sync` and `drain` succeeded, and after
  `recover` the directory was root's `0755`, without a report.
- **Cause:** MinIO overwrites a marker in place, with the same version id and ETag. Only other permissions counted as a
  change, not their absence, so the cluster believed that the bucket still had them.
- **Fix:** a marker that has lost its permissions is imported, and so written again as on any other store. `drain`, the
  periodic check and `recover` read each marker with the version id `null` instead of trusting its entry, since its event
  can be lost or fall into the outage.
- **Rejected:** giving such a marker the attributes of the gateway's last one, from its record. A client's restriction in
  between would be reverted.
- **Cost:** one HEAD in each of those checks for a directory with a `null` marker and other permissions than it would
  inherit. `recover` also lists one key of it.
- **Limit:** MinIO has destroyed the permissions if no gateway had read them, or if the whole cluster is lost before the
  marker is written again.
- **Tests:** `test/stores/overwritten_markers_test.go`. The tester's steps were repeated on MinIO itself.
