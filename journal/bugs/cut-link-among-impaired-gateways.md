# A cut link was ignored while all gateways were impaired

- **Found by** the independent test of the cluster fixes, by reading.
- **Symptom:** the store failed every download, and then one link between two of three gateways was cut. Both ends kept their shards.
  15 of 18 renames between directories were still blocked after 20 s, and exports were 40 s behind.
- **Cause:** one flag stood for a fault of the bucket and for a cut link. The controller took a link with an impaired end for handled, and no leader passed a shard to an impaired voter.
- **Fix:** the controller always marks one end of a link, by preference an impaired one. That mark ranks below every other fault, for the planner and for the relay of a transfer.
- **Cost:** one field in the topology.
- **Test:** `TestCutLinkIsAvoidedWhileAllGatewaysAreImpaired`.
