# A mount kept the duration of its first lease

- **Case:** core/02. **Found by** the last independent test of the core.
- **Symptom:** `--lease` was lowered from 30 s to 5 s. Once an older mount had lost its lease, it lost every later one too, and read under a lock that another host held.
- **Cause:** the mount derived its renewal intervals and its trust from the terms of its first lease, and discarded those of the successors.
- **Fix:** each lease has its own duration, and its own timer for the renewal of its locks. The other terms come from constants or from the certificate.
- **Cost:** none.
- **Test:** `TestNewLeaseOfARunningMountHasItsOwnDuration`.
