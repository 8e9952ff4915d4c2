# On MinIO a save can override a delete

- **Case:** K22, open. **Found by** the probe of MinIO's conditions.
- **Symptom:** a save keeps the name instead of becoming a conflict copy, if a delete lands between the gateway's HEAD and its PUT. No bytes are lost.
- **Cause:** MinIO lets `If-Match` pass on a deleted key.
- **Not tried:** undoing the write when a delete marker lies below it. If the gateway crashes or gets no answer during that step, it finds its own
  write and then imports the delete, which would lose the save.
- **Test:** `TestKnownBugSaveOverridesADeleteOnMinIO`.
