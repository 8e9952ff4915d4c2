package fuseserver

import (
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// The kernel runs the changes of a directory one after another, and does not say how long a call has waited. So a
// request that directly follows a timeout in its directory gets no timeout of its own while the host has no lease,
// or its shard has not answered since, or lacks the contact with the bucket that a change needs.

const (
	// queuedCallWindow is the time after a timeout in which a request counts as having waited for it.
	queuedCallWindow  = time.Second
	queuedCallTimeout = 100 * time.Millisecond
)

// runQueuedCall runs operate, a request for location under the lock of the directory node parent, unless that has
// already waited too long. isQuery means that it changes nothing.
func (s *server) runQueuedCall(parent uint64, location model.Location, isQuery bool, operate func() error) (err error) {
	if s.isQueuedCall(parent) {
		if err = s.remote.AwaitContact(queuedCallTimeout); err == nil {
			err = s.remote.AwaitShardProbe(location.Directory, isQuery, queuedCallTimeout)
		}
	}
	if err == nil {
		err = operate()
	}
	if status.Is(err, status.Unavailable) {
		s.remote.StartShardProbe(location.Directory)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if directory := s.nodes[parent]; directory != nil {
			directory.queuedCallDeadline = clock.Now() + queuedCallWindow
			s.queuedCallDeadline = directory.queuedCallDeadline
		}
	}
	return err
}

func (s *server) isQueuedCall(parent uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.mayHaveQueuedCalls() && s.nodes[parent] != nil && clock.Now() < s.nodes[parent].queuedCallDeadline
}

// mayHaveQueuedCalls reports whether any directory has had a timeout within queuedCallWindow. It requires s.mutex.
func (s *server) mayHaveQueuedCalls() bool {
	return s.queuedCallDeadline != 0 && clock.Now() < s.queuedCallDeadline
}
