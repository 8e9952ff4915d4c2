// Package dirlease owns the coherence of cached directory lookups.
//
// A holder (a mount or an importer) has one short lease per shard, which covers every directory
// entry that it has cached from that shard. Each lookup reply renews the lease and lists the
// directories that changed, and so does a RenewalReply, so a busy holder never looks up a directory
// twice. Before a directory is renamed, removed or given new attributes, the leader recalls it from
// each holder or waits for that holder's lease to end.
package dirlease

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// Duration is how long the leader honours a lease, and so the longest that a paused holder
	// delays a directory rename.
	Duration = time.Second
	// trustedDuration leaves a margin for clock drift.
	trustedDuration = Duration * 9 / 10
	// maxUnusedRoundCount is how many calls of BeginRenewals include a shard after its last use.
	maxUnusedRoundCount = 64
	// Beyond maxRenewalCount shards, BeginRenewals includes only those of parent directories, so that a
	// round does not grow with the cluster. The lookup of a path's last directory adds no round trip.
	maxRenewalCount = 48
)

// Cache is the holder's side. It is safe for concurrent use.
type Cache struct {
	capacity  int
	onDropped func(model.Location, model.InodeID)

	mutex      sync.RWMutex
	shards     map[statemachine.ShardID]*shardCache
	entryCount int
	// childCounts has the number of cached entries of each directory that has any.
	childCounts map[model.InodeID]int
	// round counts the calls of BeginRenewals.
	round uint64
}

type shardCache struct {
	version     Version
	expiry      time.Duration
	recallCount uint64
	stats       map[model.Location]model.Stat
	locations   map[model.InodeID]model.Location
	// useRound is the Cache.round in which Get last found a directory, and parentUseRound one with a cached child.
	useRound, parentUseRound atomic.Uint64
}

// Ticket records the state of a lease when a lookup or a renewal is sent.
type Ticket struct {
	// Renewal goes in the request.
	Renewal

	location    model.Location
	sendTime    time.Duration
	recallCount uint64
}

// NewCache returns a cache of at most capacity directories. onDropped, if not nil, is called for
// each entry that is invalidated or evicted. It runs under the cache's lock and must not block.
func NewCache(capacity int, onDropped func(model.Location, model.InodeID)) *Cache {
	return &Cache{capacity: capacity, onDropped: onDropped, shards: map[statemachine.ShardID]*shardCache{},
		childCounts: map[model.InodeID]int{}, round: maxUnusedRoundCount}
}

// Get returns the directory at location and the remaining time of its lease. The result is false if
// it is not cached or the lease has ended.
func (c *Cache) Get(location model.Location) (model.Stat, time.Duration, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	shard := c.shards[location.Directory.Home()]
	if shard == nil {
		return model.Stat{}, 0, false
	}
	stat, found := shard.stats[location]
	if !found {
		return stat, 0, false
	}
	if shard.useRound.Store(c.round); c.childCounts[stat.Inode] > 0 || location.Directory == model.RootDirectory {
		shard.parentUseRound.Store(c.round)
	}
	remaining := shard.expiry - clock.Now()
	return stat, remaining, remaining > 0
}

// BeginLookup must be called before the lookup of location is sent.
func (c *Cache) BeginLookup(location model.Location) Ticket {
	ticket := Ticket{Renewal: Renewal{Shard: location.Directory.Home()}, location: location, sendTime: clock.Now()}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if shard := c.shards[ticket.Shard]; shard != nil {
		ticket.Version, ticket.recallCount = shard.version, shard.recallCount
	}
	return ticket
}

// BeginRenewals is BeginLookup for the leases of all shards whose directories were recently used.
func (c *Cache) BeginRenewals() (tickets []Ticket) {
	now := clock.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.round++
	for id, shard := range c.shards {
		if len(shard.stats) > 0 && c.round-shard.useRound.Load() <= maxUnusedRoundCount {
			tickets = append(tickets, Ticket{Renewal: Renewal{id, shard.version}, sendTime: now})
		}
	}
	if len(tickets) > maxRenewalCount {
		return slices.DeleteFunc(tickets, func(ticket Ticket) bool {
			return c.round-c.shards[ticket.Shard].parentUseRound.Load() > maxUnusedRoundCount
		})
	}
	return tickets
}

// FinishLookup applies the grant of a reply, and caches stat if the grant permits. stat is nil after a renewal.
func (c *Cache) FinishLookup(ticket Ticket, grant *Grant, stat *model.Stat) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard := c.getShard(ticket.Shard)
	switch {
	case grant.Reset, grant.Version.Incarnation != shard.version.Incarnation, ticket.Version.Counter > shard.version.Counter:
		for directory := range shard.locations {
			c.dropDirectory(shard, directory)
		}
		shard.expiry = 0
	case grant.Version.Counter < shard.version.Counter:
		return
	default:
		for _, change := range grant.Changed {
			c.applyChange(shard, change)
		}
	}
	shard.version = grant.Version
	shard.expiry = max(shard.expiry, ticket.sendTime+trustedDuration)
	if stat != nil && grant.Cacheable && ticket.recallCount == shard.recallCount {
		c.addDirectory(shard, ticket.location, stat)
	}
}

func (c *Cache) applyChange(shard *shardCache, change Change) {
	if change.ModifyTime == 0 {
		c.dropDirectory(shard, change.Directory)
		return
	}
	location, isCached := shard.locations[change.Directory]
	if stat := shard.stats[location]; isCached && change.ModifyTime > stat.ChangeTime {
		stat.Attributes.ModifyTime, stat.ChangeTime = change.ModifyTime, change.ModifyTime
		shard.stats[location] = stat
	}
}

// ApplyRecall drops the recalled directory. The holder replies to the recall afterwards.
func (c *Cache) ApplyRecall(recall *Recall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shard := c.getShard(recall.Shard)
	shard.recallCount++
	c.dropDirectory(shard, recall.Directory)
}

func (c *Cache) getShard(id statemachine.ShardID) *shardCache {
	shard := c.shards[id]
	if shard == nil {
		shard = &shardCache{stats: map[model.Location]model.Stat{}, locations: map[model.InodeID]model.Location{}}
		shard.useRound.Store(c.round)
		c.shards[id] = shard
	}
	return shard
}

func (c *Cache) addDirectory(shard *shardCache, location model.Location, stat *model.Stat) {
	if previous := shard.stats[location].Inode; previous != stat.Inode {
		c.dropDirectory(shard, previous)
		c.dropDirectory(shard, stat.Inode)
		if c.entryCount >= c.capacity {
			for victim := range shard.locations {
				c.dropDirectory(shard, victim)
				break
			}
		}
		shard.locations[stat.Inode] = location
		c.entryCount++
		c.childCounts[location.Directory]++
	}
	shard.stats[location] = *stat
}

func (c *Cache) dropDirectory(shard *shardCache, directory model.InodeID) {
	location, found := shard.locations[directory]
	if !found {
		return
	}
	delete(shard.locations, directory)
	delete(shard.stats, location)
	c.entryCount--
	if c.childCounts[location.Directory]--; c.childCounts[location.Directory] == 0 {
		delete(c.childCounts, location.Directory)
	}
	if c.onDropped != nil {
		c.onDropped(location, directory)
	}
}
