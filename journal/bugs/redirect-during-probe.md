# One redirect during the probe disabled large exports

- **Case:** connectors/16. **Found by** the independent test of the connectors.
- **Symptom:** after one 307 at start, files above 8 MiB stayed stuck, or the gateway exited.
- **Cause:** every 3xx was a refusal, which the probe took for a missing capability.
- **Fix:** a redirect other than `PermanentRedirect` is `Unavailable`, so the probe repeats its test.
- **Cost:** none.
- **Tests:** `TestRedirectDuringTheProbeDisablesNothing`.
