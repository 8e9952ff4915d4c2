# An idle mount did not learn of new gateways

- **Case:** procedures/17. **Found by** the independent test of the operator's procedures.
- **Symptom:** after two gateways were replaced and the third died, 2 of 10 mounts gave `EIO` on a healthy cluster.
- **Cause:** a mount fetched the topology only after a failed call.
- **Fix:** it also asks the leader of the system shard every 15 s.
- **Not covered:** the loss of every known gateway within 15 s of the first addition.
- **Cost:** one small call from each mount every 15 s.
- **Test:** `TestIdleMountsLearnOfAddedGateways`.
