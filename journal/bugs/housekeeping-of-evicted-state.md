# A mirror with `--delete` destroyed evicted state when its versions expired

- **Found by** a review of the design (a model). An independent tester (a model) showed the wrong status.
- **Symptom:** delete markers hid the pages below `.duplexfs/evicted/`. Reads by version still worked, so nothing noticed until the lifecycle rule expired them.
  `status` then said "Serving: yes" and "repairing itself". The shipped policy permitted such deletes, and hid retained copies from a replication role.
- **Cause:** nothing checked a page that no operation read. The assessment ignored a lost page.
- **Fix:** each leader checks a few pages a minute, so all of them in 12 hours, and all at once when one has changed. It removes the versions and markers above a page, and reports
  that, an archived page, or a lost one. The event of a delete of a permission record, a revocation or a removal makes a gateway remove its marker.
  The bucket policy denies object clients all writes below `.duplexfs/`, and takes a `REPLICATION_ROLE`.
- **Rejected:** removing every marker in a listing of the prefix, which would bring back the pages that a gateway or an operator has deleted on purpose.
- **Cost:** at least one HEAD a minute for each shard that has evicted state.
- **Limits:** the repair of a record needs its event, and only the log reports it. A rule that archives records is not noticed, because no gateway reads the lifecycle
  configuration, which the simulated store lacks. The records of the root, of directories and of markers have only the policy.
  A page whose version is deleted permanently has no other copy. The policy was not run against AWS.
- **Tests:** `TestDeletedAndOverwrittenPagesBecomeCurrentAgain`, `TestPermissionRecordOutlivesAMirrorThatDeletesIt`,
  `TestLostPageIsAPartialOutageThatDoesNotRepairItself`, `TestBucketPolicyProtectsTheStateAndPermitsReplication`.
