# A directory lost its permissions if its marker was deleted just before the cluster's state

- **Found by** independent testers (models), as a known issue of a lost cluster and in [random recoveries](recovery-changed-inherited-permissions.md).
- **Cause:** only the entry kept the permissions of a deleted marker, until the gateways wrote it again 20 s later.
- **Fix:** the first read of a directory takes them from the deleted version, if some key has existed below it ever since. If a key began in the very second of the delete, they only restrict.
- **Wrong guess:** that this needs a listing for each directory without a marker. The first listing or HEAD already shows the delete marker, so only such a directory pays.
- **Regression,** found by an independent tester (a model): a move also deletes a marker, so uploads that stayed at the old name got the permissions of the directory that had left. The bucket does not say who deleted a marker. So the import that creates such a directory again gives it a marker, if the deleted one would mislead. That costs up to two listings and a HEAD for a new directory whose marker is deleted. A cluster that is lost before that import still misleads. Test: `TestUploadAtTheOldNameOfAMoveKeepsItsPermissionsInANewCluster`.
- **Cost:** two listings, a HEAD and at most one commit at the first `stat` of a directory with a deleted marker. A directory that was removed and filled again within one second can keep its narrower permissions in a new cluster.
- **Not covered:** MinIO and SeaweedFS, which keep no versions of markers; an expired version; a directory whose first 1,000 versions show no key that outlived the marker.
- **Test:** `TestNewClusterKeepsThePermissionsOfADeletedMarker`.

## An upload in the second of the rename

An independent tester (a model) found that such an upload to the old name belonged to root in a new cluster, which is a regression of the fixes above. The first cluster wrote a marker only if the deleted one provably applied, but the new one also narrows the permissions if the order is unknown. Now either case gets a marker.
`TestUploadJustAfterTheMoveOfItsDirectoryKeepsItsPermissionsInANewCluster` failed without the fix. It shows the bug only if both writes have one second, which it makes likely but does not force.

## Two regressions that stay open

An independent tester (a model) found both after the last fix. Neither has an attempt or a test.

- After `mv current former; mv next current`, where `next` has no marker and the parent has mode 0755, a new cluster gives `current` the former directory's owner (2 of 2 runs; 4fcc6931 held). From reading, the copies of the second move leave no gap after the old marker's delete, and only `addSubdirectory` calls `isMisledByDeletedMarker`. The fix to try is that check at the target of a move. The use of deleted markers stays, because without it 29 of 80 random trees changed their permissions, against 4 of 80 with it.
- If a client uploads to a directory's old name in the second of its rename, and deletes that upload, an empty directory with a marker remains (12 of 16 cases in one run). That is the price of the marker from the previous section.
