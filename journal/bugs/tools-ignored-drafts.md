# `drain`, `sync`, `fsck`, `status` and a former owner ignored drafts

- **Found by** an independent tester (a model).
- **Symptom:** an NFS host called `fsync` and was powered off. A minute later all tools reported success, although the bucket lacked the bytes. A former owner never copied the drafts
  of a live host. `sync` of a mistyped path said that both sides agree.
- **Cause:** the tools counted marked keys, and `status` asked the memory of the NFS server. Nothing listed the places where acknowledged data can wait.
- **Fix:** `state.PendingTables` is that list, and a test requires that every table is classified. `drain` and `sync` wait 10 s for the drafts, and then fail with their paths.
  `fsck` reports one that outlasts `--settle`. `drain` also fails while a message has failed, a page is lost or a recovery is unfinished. A former owner copies its drafts.
  `sync` says when neither side has the path. It still exits with 0, because that is how a script waits for a delete.
- **Rejected:** letting `drain` store a copy. Each call would leave a copy of a live file, and the two sides would still differ.
- **Cost:** `sync` and `fsck` send one query to each shard. A script that syncs a file while it has a draft now fails.
- **Tests:** `TestEveryTableIsClassified`, `TestToolsCountDurableUnpublishedWritesAsSaved`, `TestSyncSaysThatAPathIsAbsent`, `TestOldDraftIsNotInSync`,
  `TestOlderOwnershipRecordUndoesNoTransfer`.
