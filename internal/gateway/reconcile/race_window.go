package reconcile

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// maxUploadWait is the part of the race window that a drain waits for. It covers a PUT of 8 MiB at 1 MiB/s.
const maxUploadWait = 10 * time.Second

// setRaceWindow gives the shard's state machine this gateway's window, and the start of the term.
func (t *term) setRaceWindow(ctx context.Context) error {
	_, err := namespace.SetRaceWindow.Call(ctx, t.leader, t.leader.Shard, &t.service.config.RaceWindow)
	return err
}

// GetRemainingUploadWait returns how much longer an ordinary PUT that began before the last export of shard can take.
func (s *Service) GetRemainingUploadWait(shard statemachine.ShardID) (time.Duration, error) {
	t, err := s.getTerm(shard)
	if err != nil {
		return 0, err
	}
	lastExportTime := max(t.engine.TermStart, time.Duration(s.store.lastUploadTime.Load()))
	wait := min(maxUploadWait, s.config.RaceWindow.GetDuration(8<<20))
	return max(0, lastExportTime+wait-clock.Now()), nil
}
