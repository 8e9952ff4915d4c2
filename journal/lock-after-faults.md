# A database stayed locked after all faults had ended

- **Case:** `verify` seed 94020 with `--round-trip 2ms`, at `3145b91`. **Found by** the checker, once, on an overloaded machine.
- **Symptom:** for the 60 s after the last fault, a SQLite transaction on one host got `SQLITE_BUSY`. The run had `--timeout=3s` on its mounts, a paused lock holder,
  a host partition and a rolling wipe of the gateways. No write was reported lost.
- **Cause:** unknown. The holder of the lock was not identified, and the seed was not repeated.
- **Open:** no fix was tried, and no test shows it.
