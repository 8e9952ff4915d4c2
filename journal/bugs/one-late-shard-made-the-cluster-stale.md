# One late shard made the whole cluster check the bucket

Found in a run at 4x on 40 gateways. The load held for 45 s. The intake directory's events were then 30 s late, and within 8 s
every gateway sent listings for its lookups, 26,000 a second in all, although their feeds were 3 to 8 s behind.

The run did not log which rule had applied. These all spread one shard's delay, and all are changed:

| Rule | Now |
|---|---|
| While any shard was stale, no host got a directory lease or a page on any shard | Only on that shard, unless some shard has an outage |
| A shard with late events made every path through it stale | Only an outage does. An import does not wait for the events of the directories above it |
| An outage that had ended counted for all shards | It counts for the paths through its shard, as a continuing one did |
| A leader that took over 0.5 s to answer a read counted as out of service | 2 s |
| The lag of the feed was the median of the first 256 directories in 2 s, so one slow batch could decide it | The sample is drawn by hash from the whole interval |

The sender of canaries now logs each late shard and each outage.

**Cost.** For 16 s after an outage, a listing can omit a new subdirectory whose keys are on that shard, as it can during the outage.

**Not done.** The run at 4x was not repeated with this change. The first lookup of each name in a stale directory still has no
rate limit of its own, since it cannot be answered without its check.

**Tests.** `TestLateEventsOfOneShardMakeOnlyThatShardStale`, `TestEndedOutageCountsOnlyForThePathsThroughItsShard`,
`TestOneBatchOfOldEventsDoesNotMakeABusyFeedStale`. `TestShardThatRegainsItsQuorumServesNoOutdatedContent` is unchanged.
