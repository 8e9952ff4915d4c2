package reconcile

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	importPollTimeout = 500 * time.Millisecond
	// importIdleTimeout is how long an import continues after its last poll.
	importIdleTimeout = 10 * time.Second
)

// importJobs holds the running imports of the subtrees whose top directory is on one shard.
type importJobs struct {
	mutex   sync.Mutex
	jobs    map[model.InodeID]*importJob
	running sync.WaitGroup
}

type importJob struct {
	*engine.SubtreeImport
	idleTimer *time.Timer
	done      chan struct{}
	err       error
}

// ImportSubtree returns once directory and all its descendants are listed.
func (s *Service) ImportSubtree(ctx context.Context, directory model.InodeID) error {
	for {
		if progress, err := s.pollImport(ctx, directory); err != nil || progress.IsDone {
			return err
		}
	}
}

// PollImport starts ImportSubtree if necessary, and waits for it up to importPollTimeout.
func (s *Service) PollImport(ctx context.Context, directory model.InodeID) (*protocol.ImportReply, error) {
	progress, err := s.pollImport(ctx, directory)
	if err != nil {
		return nil, err
	}
	return &protocol.ImportReply{IsDone: progress.IsDone, StepCount: progress.StepCount}, nil
}

func (s *Service) pollImport(ctx context.Context, directory model.InodeID) (*ImportProgress, error) {
	return membership.CallShard(ctx, s.node.Router(), directory.Home(), pollImport, &SubtreeRequest{Directory: directory})
}

func (s *Service) serveImportPoll(_ context.Context, request *SubtreeRequest) (*ImportProgress, error) {
	t, err := s.getTerm(request.Directory.Home())
	if err != nil {
		return nil, err
	}
	job := t.imports.joinJob(t.leader.Context(), t.newSubtreeImport, request.Directory)
	if job == nil {
		return nil, errTermEnded
	}
	select {
	case <-time.After(importPollTimeout):
		return &ImportProgress{KeyCount: job.GetKeyCount(), StepCount: job.GetStepCount()}, nil
	case <-job.done:
		t.imports.removeJob(request.Directory, job)
		return &ImportProgress{KeyCount: job.GetKeyCount(), IsDone: true}, job.err
	}
}

// newSubtreeImport repeats the listings while the feed is stale, since only events keep a listed directory complete.
func (t *term) newSubtreeImport() *engine.SubtreeImport {
	subtree := t.engine.NewSubtreeImport()
	if t.service.health.Feed.IsStale() {
		subtree.RefreshDirectory = func(ctx context.Context, id model.InodeID) error {
			return t.service.ListDirectory(ctx, id, true)
		}
		// Without ordered listings, one without a delimiter is itself a sequence of requests for each directory.
		capabilities, _ := t.service.bucket.GetCapabilities()
		subtree.UsesDigests = capabilities.OrderedListings
	}
	return subtree
}

// joinJob returns the import of directory, which it starts if necessary, or nil once ctx has ended.
func (j *importJobs) joinJob(
	ctx context.Context, newImport func() *engine.SubtreeImport, directory model.InodeID,
) *importJob {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	if job := j.jobs[directory]; job != nil {
		job.idleTimer.Reset(importIdleTimeout)
		return job
	}
	ctx, cancel := context.WithCancel(ctx)
	job := &importJob{SubtreeImport: newImport(), done: make(chan struct{})}
	job.idleTimer = time.AfterFunc(importIdleTimeout, func() {
		j.removeJob(directory, job)
		cancel()
	})
	if j.jobs == nil {
		j.jobs = map[model.InodeID]*importJob{}
	}
	j.jobs[directory] = job
	j.running.Go(func() {
		defer close(job.done)
		defer cancel()
		if job.err = job.Run(ctx, directory); job.err != nil && (ctx.Err() != nil || status.Is(job.err, status.Stale)) {
			job.err = status.Errorf(status.Unavailable, "the import was interrupted: %v", job.err)
		}
	})
	return job
}

func (j *importJobs) removeJob(directory model.InodeID, job *importJob) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	job.idleTimer.Stop()
	if j.jobs[directory] == job {
		delete(j.jobs, directory)
	}
}

// waitForJobs must be called after the context of joinJob has ended.
func (j *importJobs) waitForJobs() {
	j.mutex.Lock()
	clear(j.jobs)
	j.mutex.Unlock()
	j.running.Wait()
}
