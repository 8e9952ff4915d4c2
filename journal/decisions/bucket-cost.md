# The price of bucket requests

The targets are $2,200 a day at 1x, and a tenth of $648 a month for an idle gateway. `bench claims` and `bench idle` print the price.

## The scan

The scan sent 50 listings a second on each gateway, always. That was all of the idle price. The promise for lost events does not
need it, because each name that a host looks up and each directory that it lists is checked. The scan has a deadline only for a version
that a delete of the gateway shadowed, whose tombstone lasts 20 minutes.

| Option | Result |
|---|---|
| A tenth of the rate, always | Rejected. Ten gateways would need 33 minutes for 100,000 directories. |
| Listings without a delimiter, 1,000 versions each | Not built. Adjacent directories are on different shards, and in a bucket that is mostly unused each page would hold one directory in use. |
| **Fast only with a reason**: a write, a new leader, a difference, or a stale feed | An idle gateway sends at most 4 listings a second, which is $52 a month. A busy shard with more than 256 directories spreads them over up to 10 minutes. |

Three idle gateways with the directories of a short claims run sent 6,388 listings in 60 s before and 723 after, which is $460 and $52
a month each (one run each). Their other requests cost $0.60. The first pass after a start is still fast.

In 10 s at 0.05x on 3 gateways, listings fell from 925 to between 110 and 244. The cost is that a lost event of a name that no host uses
stays unnoticed for longer. So that a shadowed version does not, the check of a listed directory now audits too.

## At 1x

Four times the three runs at 0.25x in `sync-batching.md`. They last 10 s and have no scan, so the last two rows are computed.

| Requests | Dollars a day | What bounds them |
|---|---|---|
| PUT and COPY | 1,290 to 1,320 | One for each changed file in the export delay. The lag limit leaves little room for a longer one. |
| HEAD | 530 | One for each imported version, for its attributes |
| GET | 140 | The content cache |
| Measured total | 1,960 to 1,990 | |
| SQS, which the target does not count | 134 | Two calls for 10 events |
| The scan of 100,000 directories | 72 instead of 216 | 10 minutes |
| Checks of used names and listings, which begin after 40 s | about 220 | 60 s for a lost event |

So a short run meets the target, and the steady state, at about $2,270, misses it by 3%. Much of the distance from the earlier $3,400
is no gain: that figure extrapolated $970 of listings from 0.2x, although the scan does not grow with the load. `--trust-events` saves up to $360 more.

One run of 50 s at 1x on separate machines, on 4 independent sets, cost $2,470 without SQS: writes $1,358, HEAD $630, listings $380 and GET $102.
An export delay of 500 ms instead of 250 would save about 85 writes a second, or $37 (computed for one set), so it was not changed.
