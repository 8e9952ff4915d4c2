# An assumption about a PUT's bytes or writer ended its protection

- **Found by** an independent tester (a model). The third row is from a review of the known bugs.

| Symptom | Cause | Fix |
|---|---|---|
| A multipart upload with the size of an old object was not retained after a rename. | It counted as a copy in place, unread, and kept the old object's time. A failed comparison did the same. | Unless the ETags are equal, the race window starts at that import. |
| A PUT with the metadata of an expired export was not retained. | The oldest version with an export id counted as a gateway's write. | A new key in a listed directory never does. Elsewhere such a version gets the race window too. |
| After a step of the wall clock, a name forgot an unlinked PUT at once. | Its 5 s were on the wall clock. | They are on the leader's boot clock, except across a change of the leader. |

- **Rejected:** to compare the bytes in the first case. That reads both objects for each copy in place, and still has no answer above 64 MiB.
- **Cost:** after a recovery, an unread export of the last 15 minutes is retained when a program replaces it.
- **Tests:** `TestUnprovenCopyInPlaceHasItsOwnRaceWindowAfterARename`, `TestUnreadPutWithTheMetadataOfAnExportIsRetained`, `TestStepOfTheWallClockDoesNotEndTheMemoryOfAnUnlinkedPut`.

## The paths that replace content without a copy

| Case of `judgeReplacement` | Its proof |
|---|---|
| An import over an exported save | The write has the save's export id or all its bytes, or both clocks put it outside the window. |
| An unexported save | The process has read or locked it, another name keeps it, or the replacing file is provably newer. |
| An object write that the source has, or that has a copy | The stamps are equal, or the copy's command has committed. |
| An object write that the process has read | A READ request of that revision. |
| An object write whose bytes the name no longer has | The change that removed them was judged. |
| An unlink | The table of reads has forgotten nothing of that process. |
| Any other object write | The leader's boot clock puts its last import outside the window. |
