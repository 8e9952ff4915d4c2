# `node remove` lost the chunks of a gateway that was restarting

- **Cases:** tools/12, core/10. **Found by** the independent tests of the operator's tools and of the core.
- **Symptom:** a gateway crashed for 8 s during its removal. The command succeeded, and 32 unexported saves were lost.
- **Cause:** a drain took "down and without replicas" for "drained". Raft replicas move before chunks, and a chunk from a time with one replica has no other copy.
- **Fix:** for a gateway that is down, `node drain` and `node remove` wait until every gateway that is up has caught up with its leaders and has every referenced chunk. `--accept-data-loss` skips that wait.
- **Cost:** the removal of a dead gateway lasts until its chunks are rebuilt. One field in the health request.
- **Tests:** `TestRemovalWaitsForTheOnlyCopyOfAChunk`, `TestOperatorCanAcceptTheLossOfAChunk`.
