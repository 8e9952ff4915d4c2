# Half a minute after a crash, every lookup checked the bucket

Found in runs of the peak on separate machines, and listed as a known issue before that.

**Symptom.** From 32 s after a gateway's crash, all gateways sent listings for 16 s, about 4,000 a second instead of 20.
In another run, lookups took 17 ms instead of 0.7 ms after a partition.

**Cause,** inferred from that timing and the code. A key whose write has an unknown outcome accepts no event for 25 s, so its
event is over 30 s late. Only 8 directories could be stale by themselves. The ninth made its shard stale, and with it each
path through that shard.

**Fix.** The table holds 2,048 directories, which exceeds what a crash leaves, and a lookup searches it by bisection. Beyond
that a shard is still stale as a whole, since an omitted directory would be served unchecked.

An event without a version id was acknowledged only if its import took under 2 s, so it could return for ever. It is now
acknowledged if a finished import of its key began over 2 s after it.

**Cost.** Each gateway resolves every stale prefix four times a second, mostly from its cache.

**Tests.** `TestLateDirectoriesOfACrashMakeNoShardStale`, `TestEventWithoutAVersionIsAcknowledgedAfterASlowImport`.
