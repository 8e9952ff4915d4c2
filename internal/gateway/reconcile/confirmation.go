package reconcile

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	confirmationPollInterval = 50 * time.Millisecond
	confirmationBatchDelay   = 20 * time.Millisecond
	// confirmationConcurrency is the number of saves of one shard that are checked at a time.
	confirmationConcurrency = 256
	// dueSavePageLength exceeds confirmationConcurrency, because a page repeats the saves that are being checked.
	dueSavePageLength = 4 * confirmationConcurrency
)

// confirmSaves checks each exported save when it is due, and returns once none needs a confirmation.
func (t *term) confirmSaves(ctx context.Context) error {
	commands := workqueue.NewBatcher(confirmationBatchDelay, transitionBatchLength, func(confirmations []keytable.Confirmation) ([]wire.Empty, error) {
		return make([]wire.Empty, len(confirmations)), t.engine.CommitConfirmations(ctx, t.leader.Shard, confirmations)
	})
	var workers errgroup.Group
	var runningKeys sync.Map
	workers.SetLimit(confirmationConcurrency)
	defer func() { _ = workers.Wait() }()
	for {
		query := &keytable.DueSaveQuery{Term: t.leader.Term, Uptime: int64(clock.Now()), Limit: dueSavePageLength}
		due, err := keytable.ListDueSaves.Call(ctx, t.leader, t.leader.Shard, query)
		if err != nil || due.UnconfirmedCount == 0 {
			return err
		}
		// Keys are selected first, since a worker that finishes meanwhile makes its row of the page obsolete.
		var saves []keytable.DueSave
		for _, save := range due.Saves {
			if _, isRunning := runningKeys.LoadOrStore(save.Key, nil); !isRunning {
				saves = append(saves, save)
			}
		}
		for _, save := range saves {
			workers.Go(func() error {
				defer runningKeys.Delete(save.Key)
				_, _ = commands.Add(t.engine.CheckSave(ctx, save, t.service.bucket, t.service.importScannedKeys)).Wait(ctx) // After a failure the save stays due.
				return nil
			})
		}
		if len(due.Saves) < query.Limit {
			if err := clock.Sleep(ctx, confirmationPollInterval); err != nil {
				return err
			}
		}
	}
}
