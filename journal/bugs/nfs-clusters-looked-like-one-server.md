# Two clusters looked like one NFS server

- **Found by** an independent tester (a model).
- **Symptom:** a host that mounted two clusters read, wrote and deleted in the first through both mounts.
- **Cause:** every cluster stated the server owner `duplexfs`, and Linux uses one connection for each owner.
- **Fix:** the owner has the id of the cluster.
- **Rejected:** the id in the scope or the file system id. Linux gives up its locks when the scope changes, and takes another file system id for a mount point, so mounted hosts would not survive the upgrade.
- **Test:** `TestClustersHaveTheirOwnServerOwnersAndTheScopeOfVersion4`.
