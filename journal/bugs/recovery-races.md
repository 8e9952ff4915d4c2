# `recover` dropped the losers of pending races

- **Case:** procedures/02. **Found by** the independent test of the operator's procedures.
- **Symptom:** during the outage, PUTs replaced saves within their race windows, and multipart uploads completed below exports. After `recover`, 10 of 20 confirmed writes were only noncurrent versions.
- **Cause:** clearing the shards deleted the key records that the race check and the audit need.
- **Fix:** before the exports, `recover` applies the import's race check to each save that is not finally confirmed, and copies the losers.
  Records keep their audit history as tombstones, so an upload that completes before or after the recovery gets its usual conflict copy.
- **Rejected:** keeping whole records. A first listing skips a key that has one, so its file would never return.
- **Not covered:** a PUT of over 8 MiB against a finally confirmed save. The writes of `recover` itself have [their own guards](guards-of-recovery-writes.md).
- **Cost:** one HEAD for each unconfirmed save. For two generations, the scan covers every prefix that the gateways have written.
- **Test:** `TestRecoveryKeepsTheLosersOfPendingRaces`.
