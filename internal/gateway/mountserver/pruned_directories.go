package mountserver

import (
	"context"
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// No recall precedes the removal of an implicit directory. It follows instead, and until it ends no host
// learns that the name is gone. See journal/bugs/pruned-directory-cached.md.

// pruneRecalls has the unfinished recalls of pruned directories. It is safe for concurrent use.
type pruneRecalls struct {
	mutex    sync.Mutex
	byParent map[model.InodeID][]*pruneRecall
}

type pruneRecall struct {
	name string
	done chan struct{}
}

// startRecall runs recall in a goroutine, which ends within one directory lease.
func (r *pruneRecalls) startRecall(location model.Location, recall func()) {
	started := &pruneRecall{location.Name, make(chan struct{})}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byParent == nil {
		r.byParent = map[model.InodeID][]*pruneRecall{}
	}
	r.byParent[location.Directory] = append(r.byParent[location.Directory], started)
	go func() {
		defer close(started.done)
		recall()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		remaining := slices.DeleteFunc(r.byParent[location.Directory], func(other *pruneRecall) bool { return other == started })
		if r.byParent[location.Directory] = remaining; len(remaining) == 0 {
			delete(r.byParent, location.Directory)
		}
	}()
}

// listRecalls returns those of location, or of its whole directory if it has no name.
func (r *pruneRecalls) listRecalls(location model.Location) (recalls []*pruneRecall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, recall := range r.byParent[location.Directory] {
		if location.Name == "" || location.Name == recall.name {
			recalls = append(recalls, recall)
		}
	}
	return recalls
}

// awaitRecalls must follow the read whose result it delays.
func (r *pruneRecalls) awaitRecalls(ctx context.Context, location model.Location) error {
	for _, recall := range r.listRecalls(location) {
		select {
		case <-recall.done:
		case <-ctx.Done():
			return status.Errorf(status.Unavailable, "wait for the recall of the pruned directory %q: %v", recall.name, ctx.Err())
		}
	}
	return nil
}
