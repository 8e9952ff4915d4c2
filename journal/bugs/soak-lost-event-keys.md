# The soak gave every name more time after one lost event

- **Found by** the [fourth review of changed checks](../decisions/fourth-review-of-changed-checks.md).
- **Symptom:** after one fault that dropped events, each name of the final comparison had 60 s from its first check. P3 gives that time only to a name whose event was lost, so a late import of any other name could pass.
- **Cause:** the soak did not know which events the store had dropped.
- **Fix:** the store appends the key of each dropped event to `--lost-event-log`. Only those keys, and the listings of their directories, get the time. That also applies to `bench bad-feed`.
- **Failed attempt:** a set on each node, queried through the admin API. The soak wipes and destroys store nodes, which would have caused false violations. The nodes of a local cluster now share one file outside their data directories.
- **Still wider than P3:** a logged key gets the time even if a later event or an earlier lookup should have repaired it. A store on another machine has no readable log, so all keys get it if the loss lasts until the load ends, as before f06ba39.
- **Test:** `TestLostEventLogHasOnlyKeysWithDroppedEvents`.
