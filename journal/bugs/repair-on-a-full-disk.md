# Repair chose a gateway with a full disk

- **Case:** a lead of the independent test of the core.
- **Symptom:** with five gateways, three replicas, one full disk and one lost gateway, the full one was given further replicas although others had space.
- **Cause:** the planner knew nothing of disks.
- **Fix:** each gateway reports a full disk. It then gets a replica only if no other gateway can take it, and never for balance. A replica that does not vote there yet is built elsewhere.
- **Cost:** one field in the topology. While a disk is full, replicas can stay unbalanced over gateways and zones.
- **Test:** `TestRepairAvoidsGatewayWithFullDisk`.
