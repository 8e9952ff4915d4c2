# A blocked audit log failed the saves of its gateway

- **Case:** core/04. **Found by** the last independent test of the core.
- **Symptom:** the volume of one gateway's audit log was frozen. Every save in its shards failed with `EIO`, and `status` said `healthy`. A frozen standard error blocked `token create`.
- **Cause:** each change wrote its record synchronously and without a timeout, and no health check covered that file.
- **Fix:** one goroutine writes each of the two logs. A caller waits for its record, but after one timeout of 3 s callers only queue theirs, until the file has caught up. `status` reports that state for the audit log.
- **Rejected:** handing over the shards. All gateways can share one log volume, and the manual says that a change proceeds without its record.
- **Cost:** one switch of goroutines for each record. During the fault a change is acknowledged before its record is written, and records beyond 16,384 are counted as lost.
- **Test:** `TestBlockedAuditLogStopsNoSaveAndLosesNoRecord`.
