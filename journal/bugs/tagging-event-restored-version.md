# Tags on an old version restored a deleted file on MinIO

- **Case:** operations/03. **Found by** the independent test of the operator's tasks.
- **Symptom:** with `--trust-events`, a deleted file returned until the next scan after a client had tagged its noncurrent version.
- **Cause:** MinIO reports changes of tags, legal holds and retention as `ObjectCreated`, with the id of the old version.
- **Fix:** the gateway discards those four events.
- **Cost:** none.
- **Tests:** `TestMinIOEventsThatCreateNoVersionAreDiscarded`, and `TestMinIOEventOfATaggedOldVersionRestoresNoFile`, which posts those events to a gateway process.
