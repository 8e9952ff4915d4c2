# A repeated export during a leader change made a save a conflict copy

- **Case:** seeds 1420486 and 1723011. **Found by** the engine's simulation.
- **Symptom:** a load balancer sent the export of a `chmod` twice as its leader changed. A save that was waiting became a conflict copy, and the old bytes kept the name.
- **Cause:** the new leader took the oldest version with the export's id for the outcome, and imported the second as a client's copy in place.
- **Fix:** if the export kept the ETag, a version directly above it with the same ETag and the same metadata is the outcome, as it is when the reply arrives.
- **Cost:** two HEADs after such an unanswered export. A client's copy in place that changes no metadata counts as the repetition there, so a waiting save replaces its equal bytes without a copy.
- **Test:** both are regression seeds of the simulation. It was not shown on real processes.
