package engine

import (
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

const (
	// comparisonLifetime exceeds the time for which listings rely on one comparison.
	comparisonLifetime        = time.Minute
	comparedDirectoryCapacity = 100_000
)

// ComparedDirectories has the directories whose listings rely on a comparison with the bucket: in strict mode, or while
// the feed is stale. No key that is older than the last comparison is imported into them from its event alone, since it
// can have been deleted before that comparison.
type ComparedDirectories struct {
	// A shard's mutex is held for reading from the selection of a batch of new keys to its commit.
	mutexes [64]sync.RWMutex
	// directories has an upper bound of the start of each last comparison, on the store's clock in Unix nanoseconds.
	directories *otter.Cache[model.InodeID, int64]
}

// NewComparedDirectories returns an empty set.
func NewComparedDirectories() *ComparedDirectories {
	return &ComparedDirectories{directories: otter.Must(&otter.Options[model.InodeID, int64]{
		MaximumSize:      comparedDirectoryCapacity,
		ExpiryCalculator: otter.ExpiryWriting[model.InodeID, int64](comparisonLifetime),
	})}
}

func (c *ComparedDirectories) getMutex(shard statemachine.ShardID) *sync.RWMutex {
	return &c.mutexes[int(shard)%len(c.mutexes)]
}

// AddDirectory precedes a comparison of directory at storeTime. It waits for the batch that is being committed.
func (c *ComparedDirectories) AddDirectory(directory model.InodeID, storeTime time.Time) {
	mutex := c.getMutex(directory.Home())
	mutex.Lock()
	defer mutex.Unlock()
	previousTime, _ := c.directories.GetIfPresent(directory)
	c.directories.Set(directory, max(previousTime, storeTime.Add(storeTimeMargin).UnixNano()))
}

// excludeKeys removes those of keys, which are on shard, that precede a comparison of their directory. The caller
// commits the others and then calls finishCommit. c may be nil.
func (c *ComparedDirectories) excludeKeys(shard statemachine.ShardID, keys *NewKeys) (finishCommit func()) {
	if c == nil {
		return func() {}
	}
	mutex := c.getMutex(shard)
	mutex.RLock()
	keys.filterKeys(func(index int) bool {
		key := &keys.batch.Keys[index]
		comparisonTime, _ := c.directories.GetIfPresent(key.Directory)
		return key.WriteTime > comparisonTime
	})
	return mutex.RUnlock
}
