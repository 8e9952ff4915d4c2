# A leader change stalled the directory cache of every gateway

- **Found by** the stacks of a run at four times the design load.
- **Symptom:** up to 2,000 lookups of one gateway waited for the mutex of its directory cache.
- **Cause:** the reply of a new leader resets the lease, and that scanned all cached directories, which takes 15 ms for 250,000. Each lookup that was in flight brought another reset.
- **Fix:** a lease lists its directories, and only the first reply of a leader resets it. A later reply to an older request is ignored unless it has the same counter.
- **Cost:** 16 bytes for each cached directory.
- **Tests:** `TestOnlyTheFirstReplyOfANewLeaderResetsTheHolder`, `BenchmarkReset`.
