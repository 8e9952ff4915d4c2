# A gateway whose clock was ahead took a punctual feed for stale

Found by an independent tester (a model). With the gateways' clocks 35 s ahead of the store's, `status` reported a stalled feed for good, and each `stat` waited for a HEAD and a listing.

`FeedLag.RecordEvent` subtracted the store's time of an event from the gateway's wall clock. The three other measures of lateness already used the age by the store's clock, which its caller now passes to this one too.

Test: `TestFeedIsCurrentAlthoughTheGatewaysClockIsAheadOfTheStores`, which reports a lag of 600 s without the fix.
