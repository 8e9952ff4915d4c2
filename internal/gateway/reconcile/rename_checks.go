package reconcile

import (
	"context"
	"log/slog"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The search for late imports is stored before the rename of its directory. The call of the rename runs it and deletes
// it. If that call fails or its gateway crashes, the leader of the directory's shard does.

const (
	// renameCheckTimeout keeps a key that the store does not serve from blocking its rename.
	renameCheckTimeout    = 3 * time.Second
	renameCheckRetryDelay = 500 * time.Millisecond
	// renameCheckLifetime is below that of the record of a deleted key, which identifies the delete of the move.
	renameCheckLifetime = 15 * time.Minute
)

// CheckRenameSource implements mountserver.Syncer.
func (s *Service) CheckRenameSource(
	ctx context.Context, location model.Location,
) (uncheckedTime int64, isExactlyTimed bool, finishCheck func(ctx context.Context, isRenamed bool)) {
	// Without a recent response, the estimate of the store's clock can be early by its resolution.
	earliestTime := s.engine.Store.GetTime().Add(namespace.WriteTimeResolution)
	checkCtx, cancel := context.WithTimeout(ctx, renameCheckTimeout)
	defer cancel()
	check, err := s.engine.ImportDeletesOfSource(checkCtx, location)
	finishCheck = func(context.Context, bool) {}
	if check != nil && engine.IgnoreStale(err) == nil {
		_, err = bucketsync.StoreRenameCheck.Call(checkCtx, s.node, check.Directory.Home(), check)
		finishCheck = func(ctx context.Context, isRenamed bool) { _ = s.finishRenameCheck(ctx, check, isRenamed) }
	}
	if engine.IgnoreStale(err) == nil {
		return 0, check == nil, finishCheck
	}
	slog.Debug("the move of a renamed entry will repeat the failed check for deletes",
		"name", location.Name, "error", err)
	renameTime, _ := s.engine.AwaitRenameTime(ctx, earliestTime) // The mutation reports the end of ctx.
	return renameTime, true, finishCheck
}

// finishRenameCheck deletes check, after running it if needsRun is set. After a failure it stays stored.
func (s *Service) finishRenameCheck(ctx context.Context, check *bucketsync.RenameCheck, needsRun bool) error {
	ctx, cancel := context.WithTimeout(ctx, renameCheckTimeout)
	defer cancel()
	if needsRun {
		err := engine.IgnoreStale(s.engine.DropLateImports(ctx, check))
		if err != nil {
			return err
		}
	}
	request := &bucketsync.RenameCheck{ID: check.ID}
	_, err := bucketsync.DeleteRenameCheck.Call(ctx, s.node, check.Directory.Home(), request)
	return err
}

// retryRenameChecks makes one attempt at each check of the shard, and fires its trigger again if any remains.
func (t *term) retryRenameChecks(ctx context.Context) error {
	err := clock.Sleep(ctx, renameCheckRetryDelay)
	for after := (bucketsync.RenameCheck{}); err == nil; {
		var page *bucketsync.RenameChecks
		page, err = bucketsync.ListRenameChecks.Call(ctx, t.leader, t.leader.Shard, &after)
		if err != nil || len(page.Checks) == 0 {
			break
		}
		for index := range page.Checks {
			after.ID = page.Checks[index].ID
			if !t.service.retryRenameCheck(ctx, &page.Checks[index]) {
				t.renameChecksPending.fire()
			}
		}
	}
	return err
}

func (s *Service) retryRenameCheck(ctx context.Context, check *bucketsync.RenameCheck) (isFinished bool) {
	directory, err := s.engine.GetCurrentDirectory(ctx, check.Directory)
	if engine.IgnoreStale(err) != nil {
		return false
	}
	isRemoved, isExpired := err != nil, time.Since(time.Unix(0, check.Time)) > renameCheckLifetime
	isRenamed := !isRemoved && directory.Prefix != check.Prefix
	if isRenamed && isExpired {
		slog.Warn("a renamed directory was not checked for objects that were deleted just before the rename",
			"former_prefix", check.Prefix)
	}
	// Otherwise the rename can still take effect.
	return (isRemoved || isRenamed || isExpired) && s.finishRenameCheck(ctx, check, isRenamed && !isExpired) == nil
}
