package mountserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// The recall of a directory that was pruned, or replaced by a rename, follows its removal. Until it ends, no host
// learns that the directory is gone. See journal/bugs/pruned-directory-cached.md.

const (
	finishedRecallDelay    = 100 * time.Millisecond
	maxFinishedRecallCount = 1024
)

// awaitRecallsAt returns once no holder trusts its copy of a directory that a rename to the location has replaced.
var awaitRecallsAt = rpc.NewMethod[model.Location, wire.Empty](1501, "mountserver.await_recalls")

// pendingRecalls has the unfinished recalls of one term. It is safe for concurrent use.
type pendingRecalls struct {
	mutex    sync.Mutex
	byParent map[model.InodeID][]*pendingRecall
}

type pendingRecall struct {
	name string
	done chan struct{}
	// err is final once done is closed.
	err error
}

// startRecall runs recall in a goroutine, which ends within one directory lease. recall fails only if the term has
// ended, and then stays pending.
func (r *pendingRecalls) startRecall(location model.Location, recall func() error) {
	started := &pendingRecall{name: location.Name, done: make(chan struct{})}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byParent == nil {
		r.byParent = map[model.InodeID][]*pendingRecall{}
	}
	r.byParent[location.Directory] = append(r.byParent[location.Directory], started)
	go func() {
		defer close(started.done)
		started.err = recall()
		if started.err == nil {
			r.removeRecall(location.Directory, started)
		}
	}()
}

func (r *pendingRecalls) removeRecall(parent model.InodeID, removed *pendingRecall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byParent[parent] = slices.DeleteFunc(r.byParent[parent], func(other *pendingRecall) bool { return other == removed })
	if len(r.byParent[parent]) == 0 {
		delete(r.byParent, parent)
	}
}

// listRecalls returns those of location, or of its whole directory if it has no name.
func (r *pendingRecalls) listRecalls(location model.Location) (recalls []*pendingRecall) {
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
func (r *pendingRecalls) awaitRecalls(ctx context.Context, location model.Location) error {
	for _, recall := range r.listRecalls(location) {
		var err error
		select {
		case <-recall.done:
			err = recall.err
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return status.Errorf(status.Unavailable, "wait for the recall of the directory %q: %v", recall.name, err)
		}
	}
	return nil
}

// newFinishedRecalls returns the batcher of namespace.FinishRecalls. After a failure the next leader repeats the
// recall.
func (t *term) newFinishedRecalls(ctx context.Context) *workqueue.Batcher[model.InodeID, struct{}] {
	flush := func(directories []model.InodeID) ([]struct{}, error) {
		list := &namespace.DirectoryList{Directories: directories}
		_, err := namespace.FinishRecalls.Call(ctx, t.leader, t.leader.Shard, list)
		return nil, err
	}
	return workqueue.NewBatcher(finishedRecallDelay, maxFinishedRecallCount, flush)
}

func (t *term) recallRemovedDirectory(ctx context.Context, directory model.FileRef) {
	t.recalls.startRecall(directory.Location, func() error {
		err := t.recallDirectory(ctx, directory.Inode)
		if err == nil {
			t.finishedRecalls.Add(directory.Inode)
		}
		return err
	})
}

// resumeRecalls starts those that an earlier leader has left. They last until its leases have ended.
func (t *term) resumeRecalls(ctx context.Context) error {
	var directories []model.FileRef
	err := t.leader.Read(ctx, func(view *statemachine.View) { directories = namespace.ListPendingRecalls(view) })
	for _, directory := range directories {
		t.recallRemovedDirectory(ctx, directory)
	}
	return err
}

func (t *term) recallDirectory(ctx context.Context, directory model.InodeID) error {
	defer t.directories.EndChange(directory)
	return t.directories.BeginChange(ctx, directory)
}

func (s *Server) serveAwaitRecalls(ctx context.Context, _ *rpc.Conn, location *model.Location) (*wire.Empty, error) {
	term, err := s.getTerm(location.Directory.Home())
	if err != nil {
		return nil, err
	}
	return nil, term.recalls.awaitRecalls(ctx, *location)
}
