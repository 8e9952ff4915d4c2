# Four gaps of the tools after an upgrade or a restored backup

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| The previous release's `recover` destroyed a draft in a finalized cluster | The plan runs in the tool | The gateways refuse to suspend their shards for it. The new tool continues that run |
| A transfer accepted a copy with other version ids of an upgraded cluster's bucket | Only a new permission record wrote the probe | The root's leader writes it at the finalization, and with each check of all permissions |
| A transfer refused the same bucket after its backup had been copied back (a regression) | Only the current version of the probe counted | Any of its last 100 versions counts |
| The documented erasure missed a copy in the root | A copy of a lost directory has no former path | The procedure lists those copies |

**Cost:** one listing with each check of all permissions.

**Limit:** the previous release's `drain` still overlooks drafts, since it only reads reports that the status command needs too.

**Test:** `TestProbeCoversEarlierRecordsAndOutlivesARestoredBackup`. The refusal needs the previous binary, and was run only by the tester's script.
