package reconcile

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// ListStuckKeys returns every stuck key of a shard that this gateway leads.
func (s *Service) ListStuckKeys(shard statemachine.ShardID) (keys []StuckKey, err error) {
	current, err := s.getTerm(shard)
	if err != nil {
		return nil, err
	}
	now := clock.Now()
	current.scheduler.mutex.Lock()
	defer current.scheduler.mutex.Unlock()
	for key, t := range current.scheduler.tasks {
		if t.failure.isStuck(now) {
			keys = append(keys, StuckKey{Key: key, Cause: formatCause(t.failure.err), Duration: now - t.failure.startTime})
		}
	}
	return keys, nil
}
