package health

import "time"

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple canaryReport lateShard lateDirectory canaryLag shardLag

// canaryReport names a canary whose event has arrived, or else describes the shards.
type canaryReport struct {
	Name string
	// ServedShards lists the shards that the reporter leads with a quorum.
	ServedShards    []uint32
	LateShards      []lateShard
	LateDirectories []lateDirectory
}

// lateDirectory is a directory with an event whose age is above maxFeedLag.
type lateDirectory struct {
	Prefix string
	Lag    lateShard
}

// lateShard is a shard whose recent events had a median Age above maxFeedLag.
type lateShard struct {
	Shard uint32
	Age   time.Duration
}

// canaryLag is the age of the newest canary whose event has arrived.
type canaryLag struct {
	Lag time.Duration
	// IsMeasured is false before the first canary.
	IsMeasured bool
	// Shards is indexed by shard. Its times are relative to the reply.
	Shards []shardLag
	// Directories has, by prefix, the time for which a directory stays stale.
	Directories map[string]time.Duration
}

// shardLag has times of clock.Now.
type shardLag struct {
	// ServiceTime is when a leader with a quorum last reported the shard.
	ServiceTime time.Duration
	// Until LateUntil, the events of the shard from LateSince on can still be in the queue.
	LateSince, LateUntil time.Duration
	// Until OutageUntil, the events of other shards that have waited for this one can be in the queue too.
	OutageUntil time.Duration
}
