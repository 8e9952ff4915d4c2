# `recover` applied outdated permissions

**Found by** an independent tester (a model), with a random model.

| Symptom | Cause | Fix |
|---|---|---|
| A directory whose marker had failed for 5 s went to root or to its former owner, with exit status 0 | The cleared cluster took its own directory record for that of a lost one | The recovery removes the records that the survivors know, unless a write or delete at or below the prefix has failed |
| A survivor that was behind gave a directory back to its former owner | Only the modes of the two markers were intersected | The bucket's marker stays if its history has an export of the survivor's permissions. Otherwise the owner and group are intersected too, and the report has the result |
| A conflict copy was `0644` beside its `0600` original | The copy had the survivor's permissions | It is restricted to the version that keeps the name. A private copy goes to root if an export has another owner |
| A new upload got the `0644` of a deleted file | The record of the survivor's file was written for the current version of its key | Nothing is recorded above a delete marker |
| `fsck` of one file hung while any shard was down | It waited for the drafts of every shard | It skips the shards that have lost their quorum, names them, and exits with 1 |

**Rejected:** keeping the bucket's marker whenever it is an export. The key's shard can be behind while the entry's is
not, so that export can be the older one. Choosing by wall clocks. Neither was built.

**Failed attempts:** the intersection alone gave the tester's directory to root. Reading the stopped gateways from the
topology alone still hung in the tester's script.

**Cost:** a directory whose two markers have different owners and no such order goes to root until an operator corrects it. Each conflict
copy of a recovery costs a HEAD, and a listing if the winner states no permissions.

**Tests:** `TestOutdatedSurvivorRevertsNoLaterPermissions`, `TestRecoveryRemovesTheRecordOfAFailingMarker`,
`TestFsckOfAFileNamesTheStoppedShardsInsteadOfWaiting`.
