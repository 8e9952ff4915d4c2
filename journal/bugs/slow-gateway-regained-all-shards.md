# A slow gateway regained all its shards at once, and relapsed

- **Found by** runs of the design load on separate machines.
- **Symptom:** actions took 5 to 6 s without a fault.
- **Cause:** a gateway that leads nothing has no load, so it no longer looks slow.
- **Fix:** in a busy cluster it takes one shard every 5 s while it keeps up. [leaders-by-capacity.md](../decisions/leaders-by-capacity.md) has the options and the runs, in which stalls under CPU steal remain.
- **Tests:** `TestNodeThatReturnsTakesOneShardAtATime`, `TestCongestedNodeKeepsWhatItCanLeadAndRarelyRetries`. Both simulate the latencies.
