# A leader change of the root's shard never ended at four times the load

Found by the developers, in run G1 of [where the time goes](../decisions/where-the-time-goes.md).

## How it showed

40 gateways collapsed within 10 s of the start, while the median one computed for a third of the time. Only gateways 1 to 6 became unreachable, in turn. They were the replicas of the root's shard, and every path and key of the workload passes one of its directories.

| Calls per second, from 10 to 30 s | Each of those replicas, at most | The median gateway |
|---|---|---|
| `resolver.resolve_name` | 45,253 | 203 |
| `mount.lookup` | 16,148 | 378 |
| `mount.report_used_names` | 2,314 | 292 |

## Cause

A new leader resets every lease on its shard. Until a holder had the directory again, each of its callers sent a lookup, and repeated it on the other replicas. Those calls congested the leader, which lost the shard, and the next one met the same calls.

- **Importers** sent one lookup for each event. One gateway had 3,500 in flight.
- **Hosts** shared the lookups of a directory whose lease had expired, but not of one that a reset had dropped.
- **A host reports a directory that it could not cache** as a used name, each second. No report waited for the previous one, and one gateway held 16,092 of them.

The first guess, from the errors alone, was that hosts send calls without a shard to the gateway with the lowest id. The counts of each method refuted it.

## Fix

One rule: a holder has one request in flight for a name that many callers need. A caller that arrives meanwhile shares the next request, which usually finds the cache filled, so no answer is older than its caller.
A host applies it where the last lookup in the parent found a directory. A name in an unanswered report is not reported again until that answer.

A second concurrent lookup of an uncached name can wait one more round trip. Caches that survive a leader change would remove the lookups altogether, and are still not built.

At 1x, the slowest action after a kill of that shard's leader fell from 7.2 to 3.3 s, in one run each. 4x has not run again.

Tests: `TestLookupsOfOneNameWaitForTheRequestInFlight` (200 requests without the fix), `TestLookupsOfADirectoryThatAResetHasDroppedShareOneCall`, `TestNameIsReportedAgainOnlyAfterItsUnansweredReport`.
