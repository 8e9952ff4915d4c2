# A rename dropped an object that replication had just delivered

- **Found by** the independent tests, as a lead. Shown with a proxy that adds the headers of a replica.
- **Symptom:** in an unlisted directory, a temporary file replaced an object that had arrived after its creation, without a conflict copy.
- **Cause:** the first import of a key is backdated by the object's age, and a replica has the `Last-Modified` of its source.
- **Fix:** an object with `x-amz-replication-status: REPLICA` has the age 0. A listing lacks that header, so the first HEAD resets the age.
- **Cost:** a replica that no host has looked up makes a temporary file that replaces it a conflict copy.
- **Test:** `TestReplicaThatArrivesBeforeRenameInUnlistedDirectoryIsKept`.
