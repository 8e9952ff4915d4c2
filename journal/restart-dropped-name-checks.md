# A gateway restart dropped the checks that heal lost events

- **Case:** outages/05. **Found by** the independent test of outages.
- **Symptom:** after a rolling restart, files had their old content 75 s after a lookup.
- **Cause:** each check waits 40 s, in memory.
- **Fix:** a gateway that is told to stop first runs its queued checks.
- **Cost:** a stop takes up to 5 s longer.
- **Open:** a crash still drops them, until the next lookup or scan. A stored queue would cost a commit for each lookup.
- **Tests:** `TestGatewayChecksUsedNamesBeforeItStops`, `TestKnownBugGatewayCrashDropsTheCheckOfALostEvent`.
