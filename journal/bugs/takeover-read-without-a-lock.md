# A takeover read nested structs without their locks

- **Found by** the race detector, in 14 reports of one run. They had been dismissed by reading.
- **Cause:** the encoder omits a field whose memory is zero, and tested that before it locked the mutex inside that field. The mutex of a zero struct was not locked at all, so it could change after its copy. Atomics were read as plain memory.
- **Fix:** a struct with a mutex or an atomic is always visited, and omitted if it had no field to copy. The format is the same.
- **Check:** 60 differential programs with 35 takeovers gave no report under the race detector. No wrong state was ever seen.
- **Cost:** not measured.
- **Tests:** `internal/platform/objectgraph/concurrent_test.go`.
