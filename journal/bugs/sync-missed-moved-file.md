# Sync missed a file that moved during its walk

- **Case:** operator/13. **Found by** the independent test of the operator's tools.
- **Symptom:** `sync t` succeeded while a save that had moved from `t/queue` to `t/done` was under neither key.
- **Cause:** the tree was walked once.
- **Fix:** after the walk, wait for the file of each marked key below the prefix. The pass is repeated, up to four times, while a marked key has no file. Only a file that moves again during each pass can escape.
- **Cost:** one query per shard and pass, and `sync` also waits for some later saves.
- **Tests:** `TestSyncWaitsForAFileThatMovesDuringIt`.
