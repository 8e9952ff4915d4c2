package mountserver

import (
	"context"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const earlyCheckSlotCount = 1024

// earlyCheckTable is direct-mapped by id. After a collision, the request that needs a check makes its own.
type earlyCheckTable [earlyCheckSlotCount]atomic.Pointer[earlyCheck]

type earlyCheck struct {
	earlyCheckKey
	// isChecked and targetCheck are set before done is closed. The latter is that of target, or nil.
	isChecked   bool
	target      model.Location
	targetCheck *namespace.TargetCheck
	done        chan struct{}
}

type earlyCheckKey struct {
	conn     *rpc.Conn
	id       uint64
	location model.Location
	isRename bool
}

// checkEarly reports no failure of the check itself, because the later request then repeats it.
func (c *call) checkEarly(ctx context.Context, request *protocol.EarlyCheckRequest) (*wire.Empty, error) {
	location := request.Location
	if location.Directory == 0 {
		err := c.term.leader.Read(ctx, func(view *statemachine.View) {
			location.Directory = namespace.GetDirectoryHint(view, request.Parent)
		})
		if location.Directory == 0 {
			return nil, err
		}
	}
	err := c.checkLocation(location)
	if err != nil {
		return nil, err
	}
	key := earlyCheckKey{conn: c.conn, id: request.ID, location: location, isRename: request.IsRename}
	check := &earlyCheck{earlyCheckKey: key, done: make(chan struct{})}
	check.target = model.Location{Directory: location.Directory, Name: request.TargetName}
	defer close(check.done)
	c.earlyChecks[request.ID%earlyCheckSlotCount].Store(check)
	found, err := c.findName(ctx, location, false)
	switch {
	case err != nil || found.Reply.Snapshot.Stat.Kind != model.KindFile:
	case request.IsRename:
		checkSource := func() {
			uncheckedTime, _, finishCheck := c.Syncer.CheckRenameSource(ctx, location)
			finishCheck(ctx, false) // It has work only if a directory has just taken the name.
			check.isChecked = uncheckedTime == 0 && ctx.Err() == nil
		}
		if request.TargetName == "" {
			checkSource()
			break
		}
		target := engine.Target{Location: check.target, Source: &location, MayReplace: true}
		check.targetCheck = c.checkTargetDuring(ctx, target, checkSource)
	default:
		check.isChecked = c.Syncer.CheckResolvedName(ctx, location, nil) == nil
	}
	return nil, nil
}

// findEarlyCheck returns the host's check id of location, or nil. id is 0 if there is none.
func (c *call) findEarlyCheck(id uint64, location model.Location, isRename bool) *earlyCheck {
	check := c.earlyChecks[id%earlyCheckSlotCount].Load()
	if id == 0 || check == nil || check.earlyCheckKey != (earlyCheckKey{c.conn, id, location, isRename}) {
		return nil
	}
	return check
}

// awaitEarlyTargetCheck returns the check of the target of request, if an early check has covered both of its names.
// Otherwise it returns nil.
func (c *call) awaitEarlyTargetCheck(ctx context.Context, request *protocol.RenameRequest) *namespace.TargetCheck {
	check := c.findEarlyCheck(request.CheckID, request.Source, true)
	if check == nil || check.target != request.Target || request.NoReplace ||
		!c.awaitEarlyCheck(ctx, request.CheckID, request.Source, true) {
		return nil
	}
	return check.targetCheck
}

// awaitEarlyCheck reports whether the check of findEarlyCheck has covered location.
func (c *call) awaitEarlyCheck(ctx context.Context, id uint64, location model.Location, isRename bool) bool {
	check := c.findEarlyCheck(id, location, isRename)
	if check == nil {
		return false
	}
	select {
	case <-check.done:
		return check.isChecked
	case <-ctx.Done():
		return false
	}
}
