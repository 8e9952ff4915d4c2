# A slow disk made leaders alternate, so long exports never ended

- **Case:** outages/03. **Found by** the independent test of the core under faults.
- **Symptom:** with syncs of 60 ms on one gateway, exports of 20 s were not complete after 150 s.
- **Cause:** the gateway handed its shards over, and the controller, which knew nothing of the disk, returned them after 10 s. Each new term starts its exports again.
- **Fix:** from the second such handover on, the controller treats the gateway as slow. Each relapse multiplies the time without shards, at first 40 s, by 4.
- **Cost:** a slow gateway that has relapsed four times leads nothing for 43 minutes, instead of 160 s.
- **Test:** `TestGatewayWhoseDiskIsSlowWheneverItLeadsIsMarkedSlow`.
