# `recover`, `restore` and a site move derived inherited permissions differently

- **Found by** an independent tester (a model).
- **Symptom:** After a `chown` of its directory, `recover` and `restore` gave an upload the new owner, and reported
  success. After a client had deleted the marker of a `0700` directory, `restore` and a new cluster made it `0755`. A
  copy of the bucket with version ids of its own opened private uploads.
- **Cause:** Records were written only against exposure. `restore` chose one of two candidates silently. A deleted
  marker meant inheritance. The key of a record hashes the version id.
- **Fix:** `drain` and `recover` record every permission that would change. `restore` intersects its candidates, among
  them a deleted marker that older keys have outlasted, and lists the key as failed. The gateways write a deleted
  private marker again after 20 to 40 s. A probe and a witness of its version id precede the first record, and
  `ownership transfer` refuses a bucket in which they no longer match.
- **Rejected:** Records without the version id, which would reach a later file with the same bytes, and still miss a
  copy with another ETag. Writing the marker again at once, which would keep every recursively deleted directory.
  Neither was built.
- **Cost:** `drain` and `recover` send two HEADs and a PUT for each imported upload whose directory has changed since.
  `restore` also reports an upload that preceded the export of its new directory's marker. A recursive delete that takes
  over 20 s can leave the marker of a private directory. If the whole cluster is lost before a marker is written again,
  the directory still inherits. A bucket whose records all precede cluster version 5 has no probe.
- **Tests:** `TestRecoveryKeepsTheOwnersOfUploadsAroundAChownOfTheirDirectory`,
  `TestRestoreReportsAnUploadWhoseDirectoryHasHadTwoOwners`,
  `TestRestoreKeepsADirectoryPrivateWhoseMarkerAClientHadDeleted`, `TestDeletedMarkerOfAPrivateDirectoryIsWrittenAgain`,
  `TestTransferRefusesACopyWithOtherVersionIDsThanItsPermissionRecords`.
