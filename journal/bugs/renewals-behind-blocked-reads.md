# Reads that waited for the bucket cost their host its locks

- **Case:** outages/04. **Found by** the independent test of the core under faults.
- **Symptom:** 4,000 threads of one host blocked in `read` during a bucket outage of 25 s. Its lease expired.
- **Cause:** the reads used all 1,024 calls that a gateway serves for one host, so renewals were refused.
- **Fix:** lease and lock renewals and chunk pins have a reserve of 256 more calls.
- **Cost:** a host can hold a quarter more request memory on a gateway.
- **Test:** `TestLockSurvivesMoreBlockedReadsThanAHostHasCalls`.
