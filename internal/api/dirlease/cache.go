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
	// minRenewalInterval is the least time between two renewals of one lease.
	minRenewalInterval = Duration / 4
	// maxUnusedRoundCount is the number of calls of EndRound after which an unused lease is no longer renewed.
	maxUnusedRoundCount = 64
	// Beyond maxRenewalCount shards, BeginRenewals includes only those of parent directories, so that a
	// round does not grow with the cluster. The lookup of a path's last directory adds no round trip.
	maxRenewalCount = 48
	// reportInterval is the least time between two results of EndRound that have the same directory.
	reportInterval = 10 * time.Second
	// evictionSampleCount is the number of random directories, of which the least recently used is evicted.
	evictionSampleCount = 8
)

// Cache is the holder's side. It is safe for concurrent use.
type Cache struct {
	capacity int

	mutex sync.Mutex
	// shards is indexed by shard. An element is nil before its first use.
	shards []*shardLease
	// Invariant: both maps have the same values.
	byInode    map[model.InodeID]*cachedDirectory
	byLocation map[model.Location]*cachedDirectory
	// round counts the calls of EndRound.
	round uint64
	// lookedUp has the candidates for the result of EndRound.
	lookedUp []*cachedDirectory
}

// shardLease is the lease on one shard. Its times are on clock.Now.
type shardLease struct {
	version     Version
	expiry      time.Duration
	renewalTime time.Duration
	recallCount uint64
	// directories has the cached directories that the lease covers, each at its leaseIndex.
	directories []*cachedDirectory
	// useRound is the Cache.round in which one of them was last used, and parentUseRound one that has a subdirectory.
	useRound, parentUseRound uint64
}

// cachedDirectory is one directory. Its times are on clock.Now.
type cachedDirectory struct {
	lease      *shardLease
	leaseIndex int
	// parent saves a search in Cache.byInode. It can be nil or dropped.
	parent    *cachedDirectory
	isDropped bool
	// isParent means that a subdirectory has been cached.
	isParent bool
	// isQueued means that Cache.lookedUp has the directory.
	isQueued bool
	// lookupTime is the last lookup of the directory itself, and enterTime that of a name below it.
	useTime, lookupTime, enterTime, nextReportTime time.Duration
	location                                       model.Location
	stat                                           model.Stat
}

// Ticket records the state of a lease when a lookup or a renewal is sent.
type Ticket struct {
	// Renewal goes in the request.
	Renewal

	// SendTime is on clock.Now.
	SendTime time.Duration

	location    model.Location
	recallCount uint64
	// isRenewalDue means that a lookup should also carry the renewals for the other shards of its gateway.
	isRenewalDue bool
}

// NewCache returns a cache of at most capacity directories.
func NewCache(capacity int) *Cache {
	return &Cache{
		capacity:   capacity,
		byInode:    map[model.InodeID]*cachedDirectory{},
		byLocation: map[model.Location]*cachedDirectory{},
		round:      maxUnusedRoundCount,
	}
}

// Get returns the directory at location and the remaining time of its lease. The result is false if
// it is not cached or the lease has ended.
func (c *Cache) Get(location model.Location) (model.Stat, time.Duration, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.useDirectory(c.byLocation[location], clock.Now())
}

// Lookup is Get for a name that a program has looked up. See EndRound.
func (c *Cache) Lookup(location model.Location) (model.Stat, time.Duration, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	parent, now := c.byInode[location.Directory], clock.Now()
	c.enterDirectory(parent, now)
	if parent != nil && !parent.isParent { // At worst this costs the lookup that sets isParent.
		return model.Stat{}, 0, false
	}
	directory := c.byLocation[location]
	if directory != nil {
		c.recordLookup(directory, now)
	}
	return c.useDirectory(directory, now)
}

// useDirectory accepts nil.
func (c *Cache) useDirectory(directory *cachedDirectory, now time.Duration) (model.Stat, time.Duration, bool) {
	if directory == nil {
		return model.Stat{}, 0, false
	}
	c.markUsed(directory, now)
	return directory.stat, directory.lease.expiry - now, directory.lease.expiry > now
}

func (c *Cache) markUsed(directory *cachedDirectory, now time.Duration) {
	directory.useTime, directory.lease.useRound = now, c.round
	if directory.isParent || directory.location.Directory == model.RootDirectory {
		directory.lease.parentUseRound = c.round
	}
}

// enterDirectory records the use of a path through entered, which may be nil, and its ancestors.
func (c *Cache) enterDirectory(entered *cachedDirectory, now time.Duration) {
	for ; entered != nil && entered.enterTime != now; entered = entered.parent { // Outdated locations can form a cycle.
		c.markUsed(entered, now)
		entered.enterTime = now
		if entered.location.Directory != model.RootParent && (entered.parent == nil || entered.parent.isDropped) {
			entered.parent = c.byInode[entered.location.Directory]
		}
	}
}

func (c *Cache) recordLookup(directory *cachedDirectory, now time.Duration) {
	if !directory.isQueued && now >= directory.nextReportTime && len(c.lookedUp) < c.capacity {
		directory.isQueued, c.lookedUp = true, append(c.lookedUp, directory)
	}
	directory.lookupTime = now
}

// BeginLookup must be called before the lookup of location is sent.
func (c *Cache) BeginLookup(location model.Location) Ticket {
	shard, now := location.Directory.Home(), clock.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lease := c.getLease(shard)
	return Ticket{
		Renewal: Renewal{shard, lease.version}, isRenewalDue: now-lease.renewalTime >= minRenewalInterval,
		SendTime: now, location: location, recallCount: lease.recallCount,
	}
}

// BeginRenewals is BeginLookup for the leases that isSelected accepts and whose directories were recently used. It
// omits those that it has returned within minRenewalInterval. isSelected runs under the cache's lock.
func (c *Cache) BeginRenewals(isSelected func(statemachine.ShardID) bool) (tickets []Ticket) {
	now := clock.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, lease := range c.shards {
		shard := statemachine.ShardID(index)
		if lease == nil || now-lease.renewalTime < minRenewalInterval || !isSelected(shard) {
			continue
		}
		lease.renewalTime = now
		if len(lease.directories) > 0 && c.round-lease.useRound <= maxUnusedRoundCount {
			tickets = append(tickets, Ticket{Renewal: Renewal{shard, lease.version}, SendTime: now})
		}
	}
	if len(tickets) > maxRenewalCount {
		return slices.DeleteFunc(tickets, func(ticket Ticket) bool {
			return c.round-c.shards[ticket.Shard].parentUseRound > maxUnusedRoundCount
		})
	}
	return tickets
}

// EndRound marks the end of an interval in which the holder was active. Idle time makes no lease unused. It returns
// the directories that were the last name of a path in that interval: no lookup below them has followed their own.
func (c *Cache) EndRound() (lastNames []model.Location) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.round++
	for _, directory := range c.lookedUp {
		directory.isQueued = false
		if directory.enterTime < directory.lookupTime {
			lastNames = append(lastNames, directory.location)
			directory.nextReportTime = directory.lookupTime + reportInterval
		}
	}
	clear(c.lookedUp)
	c.lookedUp = c.lookedUp[:0]
	return lastNames
}

// FinishLookup applies the grant of a reply, and caches stat if the grant permits. stat is nil after a renewal.
func (c *Cache) FinishLookup(ticket Ticket, grant *Grant, stat *model.Stat) (isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lease := c.getLease(ticket.Shard)
	switch {
	case grant.Version.Incarnation == lease.version.Incarnation && grant.Version.Incarnation != ticket.Version.Incarnation:
		// Another reply of this leader has reset the lease since the ticket. Without a list of changes, only the same
		// counter says that nothing has changed.
		if grant.Version.Counter != lease.version.Counter {
			return false
		}
	case grant.Reset, grant.Version.Incarnation != lease.version.Incarnation,
		ticket.Version.Counter > lease.version.Counter:
		c.resetLease(lease)
	case grant.Version.Counter < lease.version.Counter:
		return false
	default:
		c.applyChanges(lease, grant.Changed)
	}
	lease.version = grant.Version
	lease.expiry = max(lease.expiry, ticket.SendTime+trustedDuration)
	isCached = stat != nil && grant.Cacheable && ticket.recallCount == lease.recallCount
	if isCached {
		c.addDirectory(&cachedDirectory{location: ticket.location, lease: lease, useTime: ticket.SendTime, stat: *stat})
	}
	return isCached
}

func (c *Cache) resetLease(lease *shardLease) {
	lease.expiry = 0
	for len(lease.directories) > 0 {
		c.dropDirectory(lease.directories[0])
	}
}

func (c *Cache) applyChanges(lease *shardLease, changes []Change) {
	for _, change := range changes {
		switch directory := c.byInode[change.Directory]; {
		case directory == nil || directory.lease != lease:
		case change.ModifyTime == 0:
			c.dropDirectory(directory)
		case change.ModifyTime > directory.stat.ChangeTime:
			directory.stat.Attributes.ModifyTime, directory.stat.ChangeTime = change.ModifyTime, change.ModifyTime
		}
	}
}

// ApplyRecall drops the recalled directory. The holder replies to the recall afterwards.
func (c *Cache) ApplyRecall(recall *Recall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if int(recall.Shard) < len(c.shards) { // Otherwise no lookup on that shard has begun.
		c.getLease(recall.Shard).recallCount++
	}
	c.dropDirectory(c.byInode[recall.Directory])
}

func (c *Cache) getLease(shard statemachine.ShardID) *shardLease {
	if missingCount := int(shard) + 1 - len(c.shards); missingCount > 0 {
		c.shards = append(c.shards, make([]*shardLease, missingCount)...)
	}
	lease := c.shards[shard]
	if lease == nil {
		lease = &shardLease{renewalTime: -minRenewalInterval, useRound: c.round}
		c.shards[shard] = lease
	}
	return lease
}

func (c *Cache) addDirectory(added *cachedDirectory) {
	previous := c.byInode[added.stat.Inode]
	added.isParent = previous != nil && previous.isParent
	c.dropDirectory(previous)
	c.dropDirectory(c.byLocation[added.location])
	if len(c.byInode) >= c.capacity {
		c.dropDirectory(c.selectVictim())
	}
	c.byInode[added.stat.Inode], c.byLocation[added.location] = added, added
	added.leaseIndex, added.lease.directories = len(added.lease.directories), append(added.lease.directories, added)
	added.lease.useRound = c.round
	if parent := c.byInode[added.location.Directory]; parent != nil {
		parent.isParent = true
	}
}

func (c *Cache) selectVictim() (victim *cachedDirectory) {
	sampleCount := 0
	for _, directory := range c.byInode {
		if victim == nil || directory.useTime < victim.useTime {
			victim = directory
		}
		if sampleCount++; sampleCount == evictionSampleCount {
			break
		}
	}
	return victim
}

// dropDirectory accepts nil.
func (c *Cache) dropDirectory(directory *cachedDirectory) {
	if directory != nil {
		delete(c.byInode, directory.stat.Inode)
		delete(c.byLocation, directory.location)
		covered := directory.lease.directories
		last := covered[len(covered)-1]
		covered[directory.leaseIndex], last.leaseIndex = last, directory.leaseIndex
		directory.lease.directories = slices.Delete(covered, len(covered)-1, len(covered))
		directory.isDropped, directory.parent = true, nil
	}
}
