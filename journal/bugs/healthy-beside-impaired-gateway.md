# `status` said "healthy" beside an impaired gateway

- **Case:** a lead of the independent tests of the cluster.
- **Symptom:** just after a fault of the bucket had ended, the condition was `healthy` while the table showed a gateway as `impaired`.
- **Cause:** the condition came from the current faults, and the table also from the topology, which follows at the controller's next poll. A stopping gateway is impaired without a fault too.
- **Fix:** an impaired gateway is a problem of its own if there is no other.
- **Cost:** none.
- **Test:** `TestStatusIsNotHealthyBesideAnImpairedGateway`.
