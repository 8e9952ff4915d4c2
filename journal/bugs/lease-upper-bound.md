# --lease had no upper bound

- **Case:** a lead. **Found by** the independent test of the guards.
- **Symptom:** `--lease 2000000h` was accepted, although twice that duration overflows.
- **Cause:** only the minimum was checked.
- **Fix:** the maximum is 30 days.
- **Cost:** a gateway with a longer lease does not start.
- **Test:** `TestLeaseDurationIsBounded`.
