# A late reply gave an NFS lock holder an old size

- **Found by** an independent tester (a model).
- **Symptom:** a locked append overwrote another host's synced record, and a locked read ended early. Other processes of the host were opening the file.
- **Cause:** Linux discards the cached size after a LOCK, and any reply that it applies next validates it again, even one that was sent before the LOCK.
- **Fix:** each slot records the sizes that it has reported, until a later request shows it free. Until then a LOCK keeps its grant and returns `NFS4ERR_DELAY`, and other replies for that view have no attributes. A READ is repeated if its view advances meanwhile.
- **Rejected:** omitting only the size and the change attribute. Linux then drops the holder's own GETATTR.
- **Limit:** Linux frees the slot of a GETATTR just before it applies the reply. A process would have to stall there for two round trips, and resume between the holder's lock and its next call. No request shows that moment.
- **Cost:** 100 ms for a lock that meets such a reply, and for a `stat` that meets such a lock.
- **Tests:** `TestLockWaitsForTheRepliesThatHaveAnOlderSize`, `TestRandomProgramsOfSeveralHosts`.
