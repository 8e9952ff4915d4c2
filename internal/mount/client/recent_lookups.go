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
	current, previous map[model.Location]*model.Stat
}

func (r *recentLookups) addLookup(location model.Location, stat *model.Stat) {
	if stat.Kind == model.KindDirectory {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.current == nil || len(r.current) == minRecentLookupCount {
		r.current, r.previous = map[model.Location]*model.Stat{}, r.current
	}
	r.current[location] = new(*stat)
}

// findLookup returns nil if location has no recent lookup.
func (r *recentLookups) findLookup(location model.Location) *model.Stat {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cmp.Or(r.current[location], r.previous[location])
}
