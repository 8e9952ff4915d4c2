# A gateway restart dropped the checks that heal lost events

- **Case:** outages/05. **Found by** the independent test of outages.
- **Symptom:** after a rolling restart, files had their old content 75 s after a lookup.
- **Cause:** each check waits 40 s, in memory.
- **Fix:** a gateway that is told to stop first runs its queued checks.
- **Cost:** a stop takes up to 5 s longer.
- **Crashes:** a host keeps the names that it has used for 48 s. If its connection to their gateway ends or does not answer after that time, it reports them again, and they are checked at once.
  That costs a map insertion per lookup, and one empty call per gateway for each 5 s with lookups. A stored queue would cost a commit for each lookup.
- **Remaining:** a crash of both the host and the gateway, and the names beyond 16,384 that one host uses at one gateway in 5 s.
  Only those two processes know of a lookup. To survive both, it must be stored before its reply, or each name's first lookup after any crash must check the bucket. Neither was built: the next lookup of the name queues the check again.
- **Tests:** `TestGatewayChecksUsedNamesBeforeItStops`, `TestCheckOfALostEventSurvivesTheCrashOfItsGateway`.
