package mountserver

import (
	"context"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

func (c *call) leasePage(ctx context.Context, request *protocol.PageRequest) (*protocol.Page, error) {
	if request.Limit > protocol.MaxLeasedEntryCount || request.Duration > statemachine.MaxReadLease {
		return nil, status.Errorf(status.InvalidArgument,
			"a lease of %d entries for %v exceeds the limit of %d entries for %v",
			request.Limit, request.Duration, protocol.MaxLeasedEntryCount, statemachine.MaxReadLease)
	}
	// Each lookup of a squashed host needs a check.
	if c.Syncer.IsShardStale(c.term.leader.Shard) || c.identity.RootSquash {
		return &protocol.Page{}, nil
	}
	if err := c.preparePrefixCheck(ctx, request.Directory); err != nil {
		return nil, err
	}
	startTime := clock.Now()
	if request.Verifies {
		c.verifyPage(ctx, request)
	}
	delay := clock.Now() - startTime
	var page *protocol.Page
	lease, err := c.term.leader.ReadWithLease(ctx, request.LeaseID, request.Duration, func(view *statemachine.View) {
		page = namespace.ReadPage(view, new(makeOrigin(c.identity)), request)
	})
	if lease.ID == 0 {
		refusal := &protocol.Page{}
		if page != nil {
			refusal.FirstUnverified, refusal.NeedsListing = page.FirstUnverified, page.NeedsListing
		}
		return refusal, err
	}
	isRecalling := len(c.term.recalls.listRecalls(model.Location{Directory: page.Lease.Directory})) > 0
	needsCheck := c.Syncer.NeedsCheck(model.Location{Directory: page.Lease.Directory})
	if isRecalling || needsCheck || c.term.closes.isExpectedIn(page.Lease.Directory) {
		c.term.leader.ReleaseReadLease(lease)
		return &protocol.Page{}, nil
	}
	page.Lease.ID, page.Version, page.Delay = lease.ID, lease.Version, delay
	c.notePage(request, page)
	for index := range page.Entries {
		c.term.progress.applyProgress(&page.Entries[index].Snapshot.Stat)
	}
	return page, nil
}

// notePage schedules the check of all that page can answer, because the host can crash before it reports its use.
func (c *call) notePage(request *protocol.PageRequest, page *protocol.Page) {
	location := model.Location{Directory: page.Lease.Directory, Name: request.Start}
	switch {
	case !request.IsForOneName():
		c.Syncer.NoteImportedListing(location.Directory)
	case !keymap.IsCanonical(location.Name):
	case len(page.Entries) == 0:
		c.Syncer.NoteOpen(location, true)
	case page.Entries[0].Snapshot.Stat.Kind != model.KindDirectory:
		c.Syncer.NoteFile(location)
	}
}

// verifyPage drops any error, because the page then omits the entry, and its lookup reports the cause.
func (c *call) verifyPage(ctx context.Context, request *protocol.PageRequest) {
	var page *protocol.Page
	_ = c.term.leader.ReadLocal(func(view *statemachine.View) {
		page = namespace.ReadPage(view, new(makeOrigin(c.identity)), request)
	})
	if page != nil && page.FirstUnverified != "" {
		first := model.Location{Directory: page.Lease.Directory, Name: page.FirstUnverified}
		_ = c.Syncer.VerifyEntries(ctx, first, int(request.Limit))
	}
}

func (c *call) releasePage(_ context.Context, lease *protocol.ReadLease) (*wire.Empty, error) {
	c.term.leader.ReleaseReadLease(shard.ReadLease{Scope: statemachine.Scope(lease.Directory), ID: lease.ID})
	return nil, nil
}

func (c *call) mutateWithPage(
	ctx context.Context, request *protocol.MutationWithPage,
) (reply *protocol.FileReply, err error) {
	startTime, mutation := clock.Now(), request.GetMutation()
	c.recordLoad(c.identity, mutation)
	_, _ = c.releasePage(ctx, &request.Release)
	switch mutation := mutation.(type) {
	case *protocol.RemoveRequest:
		reply, err = c.removeName(ctx, mutation)
	case *protocol.SetAttributesRequest:
		reply, err = c.setAttributes(ctx, mutation)
	case *protocol.SaveRequest:
		reply, err = c.saveFile(ctx, mutation)
	case *protocol.RenameRequest:
		reply, err = c.renameEntry(ctx, mutation)
	default:
		err = status.Errorf(status.InvalidArgument, "the request has no mutation")
	}
	if err != nil || reply.Outcome != protocol.OutcomeApplied {
		return reply, err
	}
	delay := clock.Now() - startTime
	if page, err := c.leasePage(ctx, &request.Page); err == nil {
		reply = new(*reply)
		reply.Page, page.Delay = page, page.Delay+delay
	}
	return reply, nil
}

func (s *Server) checkUsedNames(ctx context.Context, conn *rpc.Conn, request *protocol.UsedNames) (*wire.Empty, error) {
	if count := len(request.Locations); count > protocol.MaxUsedNameCount {
		return nil, status.Errorf(status.InvalidArgument, "the report has %d names, the limit is %d", count,
			protocol.MaxUsedNameCount)
	}
	var authorized model.InodeID
	for _, location := range request.Locations {
		err := s.checkShard(location.Directory.Home())
		if err == nil && location.Directory != authorized {
			query := &namespace.DirectoryQuery{
				Origin: makeOrigin(conn.Identity()), Request: protocol.ReadDirectoryRequest{Directory: location.Directory},
			}
			_, err = namespace.GetDirectory.Call(ctx, s.Node, location.Directory.Home(), query)
		}
		if err == nil {
			s.recordLoad(conn.Identity(), &protocol.LookupRequest{Location: location})
			authorized = location.Directory
			s.noteUsedName(location, request)
		}
		// The directory may have been removed, or moved out of the host's prefix.
		if err != nil && !status.Is(err, status.Stale) && !status.Is(err, status.PermissionDenied) {
			return nil, err
		}
	}
	return nil, nil
}

func (s *Server) noteUsedName(location model.Location, report *protocol.UsedNames) {
	switch {
	case location.Directory == model.RootParent, location.Name != "" && !keymap.IsCanonical(location.Name):
	case report.IsOverdue:
		s.Syncer.NoteOverdue(location, report.Delay)
	case location.Name == "":
		s.Syncer.NoteListing(location.Directory)
	default: // If the name was absent from a page, the check of that listing covers its prefix.
		s.Syncer.NoteOpen(location, false)
	}
}
