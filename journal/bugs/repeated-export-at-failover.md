# A repeated export during a leader change makes a save a conflict copy

- **Case:** seeds 1420486 and 1723011, open. **Found by** the engine's simulation. It was not shown on real processes.
- **Symptom:** a load balancer sends the export of a `chmod` twice as its leader changes. A save that was waiting becomes a conflict copy, and the old bytes keep the name. Nothing is lost.
- **Cause:** the new leader takes the oldest version with the export's id for the outcome, and imports the second as a client's copy in place.
- **Failed attempt:** to take a version directly above the export for the outcome if it has the same ETag and the same metadata. Both seeds and 10,000 others passed.
  In the next 20,000, seed 3218498 lost a client's copy in place that followed an unanswered export.
- **No fix exists:** both cases leave the same versions with the same metadata, and the reply that names the version is lost. The gateway must act alike, and so keeps both writes.
- **Test:** `TestKnownBugRepeatedExportMakesASaveAConflictCopy`. Seed 3218498 is a regression seed.
