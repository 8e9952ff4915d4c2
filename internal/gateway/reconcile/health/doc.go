// Package health owns what a gateway knows about its bucket: whether that answers, and how far its
// change feed is behind.
//
// The lag of the feed is the greater of two ages: that of the newest canary whose event has arrived, and the median
// over the keys of recent events. A canary is a delete marker below .duplexfs/, which is created and removed every
// canaryInterval, so a silent stall of the feed shows too.
//
// Each shard also has a lag of its own: the time since it last had a leader with a quorum, or the median age of its
// events. Above maxFeedLag the feed is stale for the shard's directories and those below them.
package health
