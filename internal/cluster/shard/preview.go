package shard

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Commands are deterministic, so a leader can tell what an uncommitted one will return if it commits.
// Its client may then learn of the commit before the leader does. So from that preview on, the queries
// that the command affects wait for it. See journal/decisions/lock-handover.md.

// previewedCommand is a command whose client may already have acted on its result.
type previewedCommand struct {
	scopes []statemachine.Scope
	done   <-chan struct{}
}

// affects reports whether the command has not applied and can change an answer about scope, where 0 is the whole shard.
func (c previewedCommand) affects(scope statemachine.Scope) bool {
	select {
	case <-c.done:
		return false
	default:
		return c.hasScope(scope)
	}
}

func (c previewedCommand) hasScope(scope statemachine.Scope) bool {
	return scope == 0 || slices.Contains(c.scopes, scope)
}

// listPreviewed returns the previewed commands that affect scope.
func (t *readLeaseTable) listPreviewed(scope statemachine.Scope) (affecting []previewedCommand) {
	if commands := t.previewed.Load(); commands != nil {
		for _, command := range *commands {
			if command.affects(scope) {
				affecting = append(affecting, command)
			}
		}
	}
	return affecting
}

// addPreviewed reports false if a read lease forbids revealing command.
func (t *readLeaseTable) addPreviewed(command previewedCommand) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	expiry := t.previousExpiry
	for _, scope := range command.scopes {
		expiry = max(expiry, new(t.scopes[scope]).getExpiry())
	}
	now := clock.Now()
	if expiry > now {
		return false
	}
	t.sweepScopesLocked(now)
	for _, scope := range command.scopes { // A lease would delay the next command of this kind, and all that wait for it.
		t.scopes[scope] = leasedScope{cooldownEnd: now + leaseCooldown}
	}
	t.previewed.Store(new(append(t.listPreviewed(0), command)))
	return true
}

// grantPreviewLease leases scope as it is after the unapplied changes. It runs within the read that lacks them.
func (t *readLeaseTable) grantPreviewLease(
	scope statemachine.Scope, expiry time.Duration, unapplied []statemachine.Scope,
) ReadLease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, changeCount := clock.Now(), 0
	if scope == 0 || expiry <= now {
		return ReadLease{}
	}
	for _, changed := range unapplied {
		if changed == scope {
			changeCount++
		}
	}
	return t.addLeaseLocked(scope, newRandomID(), now, expiry-now, changeCount)
}

// AwaitStored returns once this node has stored an uncommitted command of shard that contains tag.
func (n *Node) AwaitStored(
	ctx context.Context, shard statemachine.ShardID, tag []byte,
) (*replication.StoredEntry, error) {
	return n.runtime.AwaitStored(ctx, shard, tag)
}

// PreviewCommand calls inspect with the response of a stored command, and with the state after it. It reports
// whether the caller may reveal them, on condition that a majority of stored.Voters stores the same entry.
// If so, it tries to lease the View.Scope that inspect sets until leaseExpiry, which is on clock.Now.
func (l *Leader) PreviewCommand(
	ctx context.Context, stored *replication.StoredEntry, leaseExpiry time.Duration,
	inspect func(*statemachine.View, wire.Message),
) (lease ReadLease, mayReveal bool) {
	if stored.Done == nil || stored.Term != l.Term {
		return lease, false
	}
	// The next leader waits for statemachine.MaxReadLease, from no earlier than the start of the read.
	canLease := leaseExpiry <= clock.Now()+statemachine.MaxReadLease && l.canGrantLease()
	_ = l.node.runtime.Read(ctx, l.Shard, l.Term, func(resident kv.Reader) {
		defer func() { _ = recover() }() // The applier reports a defective command.
		overlay, last := kv.NewOverlay(resident), &applyResult{}
		var changed []statemachine.Scope
		isReached := stored.ReplayUnapplied(resident, func(position replication.Position, command []byte) {
			last = (*stateMachine)(l.node).runEncodedCommand(overlay, position, command)
			changed = append(changed, last.txn.ChangedScopes...)
		})
		if !isReached || last.err != nil {
			return
		}
		after := l.node.newView(overlay, l.Shard)
		faults := after.RunRead(func(view *statemachine.View) { inspect(view, last.response) })
		if len(faults) > 0 {
			return
		}
		if mayReveal = l.readLeases.addPreviewed(previewedCommand{last.txn.ChangedScopes, stored.Done}); mayReveal &&
			canLease {
			lease = l.readLeases.grantPreviewLease(after.Scope, leaseExpiry, changed)
		}
	})
	return lease, mayReveal
}

// readAfterPreviews is Read that includes the commands previewed before the call. It can run read twice.
func (l *Leader) readAfterPreviews(ctx context.Context, read func(*statemachine.View)) error {
	previewed := l.readLeases.listPreviewed(0)
	if len(previewed) == 0 {
		return l.Read(ctx, read)
	}
	var scope statemachine.Scope
	err := l.Read(ctx, func(view *statemachine.View) {
		read(view)
		scope = view.Scope
	})
	previewed = slices.DeleteFunc(previewed, func(command previewedCommand) bool { return !command.hasScope(scope) })
	if err != nil || len(previewed) == 0 {
		return err
	}
	for _, command := range previewed {
		select {
		case <-command.done:
		case <-ctx.Done():
			return status.Errorf(status.Unavailable, "wait for a previewed command to commit: %v", ctx.Err())
		}
	}
	return l.Read(ctx, read)
}
