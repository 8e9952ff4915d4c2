package session

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// postponedAttributes is the part of a handle that describes the changes which wait for the first save of a file that
// it has created. See protocol.CreatorPriority.
type postponedAttributes struct {
	// deadline is the end of the priority on clock.Now, or 0 if the handle has not created its file.
	deadline time.Duration
	// mask selects the changes, and previous has the attributes that preceded them.
	mask     protocol.AttributeMask
	previous model.Attributes
	// timer sends them at deadline. It is nil once it has run.
	timer *time.Timer
}

// postponeAttributes reports whether it has left request to the first save of h. It requires the turn.
func (h *openHandle) postponeAttributes(request *protocol.SetAttributesRequest) bool {
	s, p, now := h.session, &h.postponed, clock.Now()
	if now >= p.deadline || request.Extended != nil || !h.mayPostponeAttributes() {
		return false
	}
	before := h.getStat().Attributes
	after := before
	request.Mask.Copy(&after, &request.Attributes)
	isOwner := request.RequiredOwner == 0 || request.RequiredOwner == model.MakeUser(before.UID)
	if !isOwner || !keepsAllAccess(&before, &after) {
		return false
	}
	if p.mask == 0 {
		p.previous = h.inode.newest.Attributes
		p.timer = time.AfterFunc(p.deadline-now, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			h.sendPostponedInTurn(s.remote.NewCallContext())
			p.timer = nil
		})
	}
	p.mask |= request.Mask
	h.DeferAttributes(request)
	return true
}

// mayPostponeAttributes reports whether only h can see its file's content, and a save of that will follow.
func (h *openHandle) mayPostponeAttributes() bool {
	s, file := h.session, h.inode
	// An NFS client must find a change of attributes on disk, and the gateways check each change of a squashed host.
	if s.config.Strict || s.config.KeepsViews || s.remote.Terms().RootSquash {
		return false
	}
	return h.State() == handle.Dirty && h.HasWrites() && h.IsNeverSaved() && !h.IsStaged() &&
		file.newest.Revision == 0 && len(file.handles) == 1 && h.lease.IsTrusted()
}

// keepsAllAccess reports whether each user who may open a file with before may also do so with after, which has no
// setuid or setgid bit.
func keepsAllAccess(before, after *model.Attributes) bool {
	const privilegeBits, sharingBits = 0o6000, 0o077
	return before.Mode&^after.Mode == 0 && after.Mode&privilegeBits == 0 &&
		(before.UID == after.UID || before.UID == 0) && (before.GID == after.GID || before.Mode&sharingBits == 0)
}

// sendPostponedInTurn takes the turn for sendPostponed, and reports whether h has no postponed change afterwards. After
// an error they stay with the save.
func (h *openHandle) sendPostponedInTurn(ctx context.Context) bool {
	if h.postponed.mask != 0 && h.beginTurn(ctx) == nil {
		defer h.turn.release()
		_ = h.sendPostponed(ctx)
	}
	return h.postponed.mask == 0
}

// sendPostponed makes the postponed changes of h, unless its writes have lost a race. It requires the turn.
func (h *openHandle) sendPostponed(ctx context.Context) error {
	s, p := h.session, &h.postponed
	if p.mask == 0 {
		return nil
	}
	// A PUT that has not been imported must not get wider permissions.
	reply, err := s.fetchFile(ctx, h.inode, protocol.GetFileRequest{CheckBucket: p.mask&protocol.SetPermissions != 0})
	request := h.DescribeDeferredAttributes(p.mask)
	if reply != nil && request.Mask != 0 && !h.willLose(&reply.Snapshot.Stat, request) {
		request.File, request.PreviousAttributes = h.inode.Ref, new(p.previous)
		_, err = s.setAttributes(ctx, Caller{Actor: h.opener, User: h.user}, request)
		if err == nil {
			h.ForgetDeferredAttributes(request.Mask)
		}
	}
	if remote.IgnoreGone(err) != nil {
		return err
	}
	h.forgetPostponed()
	return nil
}

// forgetPostponed follows the request that has carried the postponed changes of h.
func (h *openHandle) forgetPostponed() {
	p := &h.postponed
	if p.timer != nil && p.timer.Stop() {
		p.timer = nil
	}
	if p.mask != 0 { // A second timer must not meet the first.
		p.mask, p.deadline = 0, min(p.deadline, clock.Now())
	}
}

// sendPostponedAttributes precedes a use of i by name, and reports whether it has changed the file.
func (i *inode) sendPostponedAttributes(ctx context.Context) bool {
	index := slices.IndexFunc(i.writers, func(h *openHandle) bool { return h.postponed.mask != 0 })
	return index >= 0 && i.writers[index].sendPostponedInTurn(ctx)
}

// hasCreator reports whether this host has created i, which may be nil, and still has that handle.
func (i *inode) hasCreator() bool {
	return i != nil && slices.ContainsFunc(i.writers, func(h *openHandle) bool { return h.postponed.deadline != 0 })
}
