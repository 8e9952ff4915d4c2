# "Healthy, 3 replicas each" with 2 replicas

- **Case:** operator/07. **Found by** the independent test of the operator's tools.
- **Symptom:** after `node undrain` of a gateway that was down, `node wait` succeeded at once.
- **Cause:** shards were compared with a plan that leaves out gateways that are down, and the target count was printed as the actual one.
- **Fix:** a shard with fewer voters than the target is unhealthy, the gateway is named, and the lowest voter count is printed.
  `node wait` also waits 15 s for a gateway that has joined and has not registered, and then names it.
- **Cost:** that delay, while such a gateway exists.
- **Tests:** `TestUndrainedGatewayThatIsDownIsAProblem`, `TestWaitIncludesAGatewayThatHasJoinedAndIsStillStarting`.
