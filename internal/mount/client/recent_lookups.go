package client

import (
	"cmp"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const minRecentLookupCount = 4096

// recentLookups holds the result of the last lookup of at least minRecentLookupCount names.
type recentLookups struct {
	mutex             sync.Mutex
	current, previous map[model.Location]*namedStat
}

func (r *recentLookups) addLookup(file *namedStat) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil || len(r.current) == minRecentLookupCount {
		r.current, r.previous = map[model.Location]*namedStat{}, r.current
	}
	r.current[file.location] = file
}

// findLookup returns nil if location has no recent lookup.
func (r *recentLookups) findLookup(location model.Location) *namedStat {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cmp.Or(r.current[location], r.previous[location])
}
