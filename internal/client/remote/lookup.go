package remote

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// LookupOptions says what the caller of a lookup needs next.
type LookupOptions struct {
	// NeedsContent asks for the extents of a file. Without it they are returned only if they are few and small.
	NeedsContent bool
	// SkipsContent means that no open follows, so a regular file needs no extents at all.
	SkipsContent bool
	// PrecedesCreate is that of protocol.LookupRequest.
	PrecedesCreate bool
	// Open, if not nil, describes the open that will follow, whose request the lookup then spares.
	Open *OpenIntent
	// Next is what the caller's system call does in the directory that the lookup may find.
	Next NextLookup
}

// NextLookup is a prediction. The zero value is none.
type NextLookup struct {
	// Name is the last name of the path, if the call needs no other in that directory.
	Name string
	// SkipsPages means that no page can answer the next lookup.
	SkipsPages bool
}

// OpenIntent describes an open before its lookup.
type OpenIntent struct {
	IsWriter, IsTruncating bool
	// NeedsBytes asks for the bytes of a small file, unless the caller has them as Cached.
	NeedsBytes bool
	Cached     protocol.FileRevision
	// CheckID is the result of StartCheckBelow, or 0.
	CheckID uint64
}

// Entry is the result of a lookup.
type Entry struct {
	// Snapshot is shared and must not be changed.
	Snapshot   *model.Snapshot
	HasExtents bool
	// IsChecked means that the bucket had no newer version during the lookup, and that the chunks of Snapshot are held.
	// So a writer can start from it without FetchForOpen.
	IsChecked bool
}

// LookupName returns the entry at location, or ErrNotFound. It is as current as an answer of the shard's leader.
func (c *Client) LookupName(ctx context.Context, location model.Location, options LookupOptions) (Entry, error) {
	cached, isLeased := c.FindLeasedDirectory(location)
	switch {
	case isLeased:
		return Entry{Snapshot: &model.Snapshot{Stat: cached}}, nil
	case cached.Inode != 0,
		// A new leader resets the lease, which drops the directory from the cache.
		options.Open == nil && !c.config.Strict && c.ExpectsDirectory(location.Directory):
		return c.lookupExpiredDirectory(ctx, location, options)
	}
	return c.fetchName(ctx, location, options)
}

// lookupExpiredDirectory sends one lookup at a time. Every path through the directory waits while its shard has no
// leader, and their lookups would all reach the next one together.
func (c *Client) lookupExpiredDirectory(
	ctx context.Context, location model.Location, options LookupOptions,
) (Entry, error) {
	isOwnResult := false
	entry, err := c.directoryRenewals.lookups.Do(ctx, location, func(Entry) (Entry, error) {
		isOwnResult = true
		if cached, remaining := c.GetLeasedDirectory(location); remaining > 0 {
			return Entry{Snapshot: &model.Snapshot{Stat: cached}}, nil
		}
		return c.fetchName(ctx, location, options)
	})
	if isOwnResult || err == nil && entry.Snapshot.Stat.Kind == model.KindDirectory {
		return entry, err
	}
	return c.fetchName(ctx, location, options) // The entry of a file depends on options.
}

func (c *Client) fetchName(ctx context.Context, location model.Location, options LookupOptions) (Entry, error) {
	reply, isChecked, err := c.fetchEntry(ctx, location, options)
	if err != nil {
		return Entry{}, err
	}
	if !reply.Found {
		return Entry{}, cmp.Or(c.awaitAbsence(ctx, location), ErrNotFound)
	}
	c.imports.recordImport(location, reply.Snapshot.Stat.ImportIndex)
	if reply.HasExtents && reply.Snapshot.Stat.Kind == model.KindSymlink {
		c.recent.addSnapshot(&reply.Snapshot)
	}
	return Entry{Snapshot: &reply.Snapshot, HasExtents: reply.HasExtents, IsChecked: isChecked}, nil
}

func (c *Client) fetchEntry(
	ctx context.Context, location model.Location, options LookupOptions,
) (reply *protocol.LookupReply, isChecked bool, err error) {
	if options.PrecedesCreate {
		request := &protocol.LookupRequest{Location: location, SkipsContent: true, PrecedesCreate: true}
		reply, err = c.sendLookup(ctx, request, nil)
		return reply, false, err
	}
	reply = c.lookupInProcess(ctx, location, options)
	if reply != nil {
		return reply, false, nil
	}
	intent := options.Open
	if !options.NeedsContent && (intent == nil || !intent.IsWriter) {
		reply = c.lookupInPage(location, intent != nil && intent.NeedsBytes)
		if reply != nil {
			return reply, false, nil
		}
	}
	if intent != nil && (intent.IsWriter || intent.NeedsBytes) && !c.config.Strict {
		fileReply, err := c.sendFileLookup(ctx, location, options)
		if err == nil && fileReply.Directory == location.Directory {
			return &fileReply.Entry, fileReply.IsChecked, nil
		}
		if IsOutcomeUnknown(err) {
			return nil, false, err
		}
	}
	request := &protocol.LookupRequest{
		Location: location, CheckBucket: c.config.Strict,
		Content: options.NeedsContent, SkipsContent: options.SkipsContent,
	}
	reply, err = c.sendLookup(ctx, request, c.prefetchPage(location, options.Next))
	return reply, false, err
}

// sendLookup asks the shard, and keeps the lease of a directory that it finds. page is a guess of that
// directory's first entries, or nil.
func (c *Client) sendLookup(
	ctx context.Context, request *protocol.LookupRequest, page *leasedPage,
) (*protocol.LookupReply, error) {
	ticket := c.directories.BeginLookup(request.Location)
	renewals := c.directoryRenewals.BeginAttachedRenewals(ticket)
	request.Lease, request.Renewals = ticket.Version, dirlease.ListRenewals(renewals)
	reply, err := Call(ctx, c, mountrpc.Lookup, request)
	if err != nil {
		return nil, err
	}
	c.finishLookup(request.Location, ticket, renewals, reply)
	if found := reply.Snapshot.Stat.Inode; page != nil && page.request.Shard == found.Home() {
		c.keepPage(found, page)
	}
	return reply, nil
}

func (c *Client) sendFileLookup(
	ctx context.Context, location model.Location, options LookupOptions,
) (*protocol.FileLookupReply, error) {
	intent, ticket := options.Open, c.directories.BeginLookup(location)
	renewals := c.directoryRenewals.BeginAttachedRenewals(ticket)
	request := &protocol.FileLookupRequest{
		Location: location, Lease: ticket.Version, Renewals: dirlease.ListRenewals(renewals),
		IsWriter: intent.IsWriter, NeedsExtents: options.NeedsContent, NeedsBytes: intent.NeedsBytes,
		CheckID: intent.CheckID,
	}
	if intent.IsWriter {
		request.Prefix = c.findLeasedPrefix(location.Directory)
		request.Holder = c.getChunkHolder(intent.IsWriter, intent.IsTruncating)
	} else {
		request.Cached = intent.Cached
	}
	reply, err := Call(ctx, c, mountrpc.LookupFile, request)
	if err != nil {
		return nil, err
	}
	c.recordHolds(ctx, request.Holder, reply.Entry.Snapshot.Extents)
	c.finishLookup(location, ticket, renewals, &reply.Entry)
	return reply, nil
}

func (c *Client) finishLookup(
	location model.Location, ticket dirlease.Ticket, renewals []dirlease.Ticket, reply *protocol.LookupReply,
) {
	c.roundTrip.recordReply(c.router.GetLeader(ticket.Shard), ticket.SendTime, clock.Now())
	// These come first, so that a reset of the lookup's own shard does not drop its directory.
	c.directories.FinishRenewals(renewals, reply.Grants)
	if c.directories.FinishLookup(ticket, &reply.Lease, &reply.Snapshot.Stat) {
		c.directories.Lookup(location)
		c.recordDirectoryUse()
	} else if reply.Snapshot.Stat.Kind == model.KindDirectory {
		c.recordUsedDirectories([]model.Location{location})
	}
	if reply.Snapshot.Stat.Kind != model.KindDirectory {
		c.recordQueuedCheck(location)
	}
	c.pages.recordKind(location.Directory, reply.Snapshot.Stat.Kind)
}

// findLeasedPrefix returns the key prefix of directory, or nil unless it and each ancestor has a lease.
func (c *Client) findLeasedPrefix(directory model.InodeID) *string {
	var names []string
	for directory != model.RootDirectory {
		location, _, _ := c.describeDirectory(directory)
		stat, _, isLeased := c.directories.Get(location)
		if !isLeased || stat.Inode != directory || len(names) > keymap.MaxKeyBytes {
			return nil
		}
		directory, names = location.Directory, append(names, location.Name)
	}
	slices.Reverse(names)
	return new(keymap.DecodePrefix(names))
}

// ExpectsDirectory reports whether the last lookup in parent found a directory. It is only a prediction.
func (c *Client) ExpectsDirectory(parent model.InodeID) bool { return c.pages.expectsDirectory(parent) }

// getChunkHolder returns the Holder of the request of an open. Only an edit can need the chunks of its base.
func (c *Client) getChunkHolder(isWriter, isTruncating bool) model.LeaseEpoch {
	if isWriter && !isTruncating {
		return c.terms.Epoch
	}
	return 0
}

// FetchForOpen returns the revision from which an open starts. For a writer it checks the bucket first.
func (c *Client) FetchForOpen(
	ctx context.Context, ref model.FileRef, isWriter, isTruncating bool,
) (*protocol.FileReply, error) {
	request := &protocol.GetFileRequest{File: ref, Content: true, CheckBucket: isWriter || c.config.Strict}
	return c.FetchFile(ctx, request, isWriter && !isTruncating)
}

// FetchFile sends request. With holdsChunks, a writer can use the reply as its base however long the host is absent.
func (c *Client) FetchFile(
	ctx context.Context, request *protocol.GetFileRequest, holdsChunks bool,
) (*protocol.FileReply, error) {
	request.Holder = c.getChunkHolder(holdsChunks, false)
	reply, err := Call(ctx, c, mountrpc.GetFile, request)
	if err == nil {
		c.recordHolds(ctx, request.Holder, reply.Snapshot.Extents)
	}
	return reply, err
}

// ListKnownDirectories returns the last known names that lead from the Root to directory. It makes no request.
func (c *Client) ListKnownDirectories(directory model.InodeID) (names []string) {
	for len(names) < keymap.MaxKeyBytes { // Outdated locations can form a cycle.
		location, _, isKnown := c.describeDirectory(directory)
		if !isKnown {
			break
		}
		directory, names = location.Directory, append(names, location.Name)
	}
	slices.Reverse(names)
	return names
}

// ReadDirectory returns one page of a listing.
func (c *Client) ReadDirectory(
	ctx context.Context, request *protocol.ReadDirectoryRequest,
) (*protocol.ReadDirectoryReply, error) {
	window := 0
	if request.After == "" {
		window = c.readTreeAhead(request.Directory)
	}
	reply, err := c.fetchListing(ctx, request)
	c.pages.recordListing(request.Directory)
	if err == nil {
		c.recordSubdirectories(request, reply.Entries, window)
	}
	return reply, err
}

func (c *Client) fetchListing(
	ctx context.Context, request *protocol.ReadDirectoryRequest,
) (*protocol.ReadDirectoryReply, error) {
	if request.After == "" {
		c.directories.Lookup(model.Location{Directory: request.Directory}) // The check of a listing covers its prefix.
		defer c.recordQueuedCheck(model.Location{Directory: request.Directory})
		if reply := c.listFromPage(request.Directory, request.Limit); reply != nil {
			return reply, nil
		}
	}
	request.CheckBucket = c.config.Strict
	reply, err := Call(ctx, c, mountrpc.ReadDirectory, request)
	if err != nil {
		return nil, err
	}
	return reply.Decompress()
}

const (
	recentSnapshotCount = 127
	// recentSnapshotLifetime is far below the time after which a gateway reclaims an unpinned chunk.
	recentSnapshotLifetime = time.Second
)

// recentSnapshots carries the lookup of a symlink to the read of its target. It is direct-mapped:
// a collision costs that read one request.
type recentSnapshots [recentSnapshotCount]atomic.Pointer[recentSnapshot]

type recentSnapshot struct {
	snapshot    *model.Snapshot
	receiveTime time.Duration
}

func (r *recentSnapshots) addSnapshot(snapshot *model.Snapshot) {
	r[snapshot.Stat.Inode%recentSnapshotCount].Store(&recentSnapshot{snapshot, clock.Now()})
}

// FindRecentSnapshot returns the revision that stat names or a newer one, if a lookup has just fetched it, or nil.
func (c *Client) FindRecentSnapshot(stat *model.Stat) *model.Snapshot {
	recent := c.recent[stat.Inode%recentSnapshotCount].Load()
	if recent == nil || clock.Now()-recent.receiveTime > recentSnapshotLifetime {
		return nil
	}
	// With another ImportIndex, it can belong to another name of the file.
	found := &recent.snapshot.Stat
	if found.Inode != stat.Inode || found.Revision < stat.Revision || found.ImportIndex != stat.ImportIndex {
		return nil
	}
	return recent.snapshot
}
