package session

import (
	"cmp"
	"context"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxSymlinkBytes = 4095

// ErrNeverSaved is the result of a link to a file that another actor has created and not saved yet.
var ErrNeverSaved = status.Errorf(status.WouldBlock, "the file cannot get another name before its first save")

// Entry is the result of a lookup.
type Entry struct {
	remote.Entry
	// Stat describes what a handle would read if it were opened now, with the unsaved bytes that it could see.
	Stat model.Stat
	// lockSequence is that of the newest grant before the lookup.
	lockSequence uint64
}

// LookupName returns the entry at location, or remote.ErrNotFound. It should precede a rename, link or removal of
// that name, which otherwise repeats it.
func (s *Session) LookupName(location model.Location, options remote.LookupOptions) (Entry, error) {
	stat, isLeased := s.remote.FindLeasedDirectory(location)
	if isLeased {
		return Entry{Entry: remote.Entry{Snapshot: &model.Snapshot{Stat: stat}}, Stat: stat}, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lookupName(s.remote.NewCallContext(), location, options)
}

func (s *Session) lookupName(
	ctx context.Context, location model.Location, options remote.LookupOptions,
) (Entry, error) {
	err := s.awaitJobs(ctx, jobKey{location: location})
	if err != nil {
		return Entry{}, err
	}
	entry := Entry{lockSequence: s.lockSequence}
	entry.Entry, err = fetchUnlocked(s, func() (remote.Entry, error) {
		return s.remote.LookupName(ctx, location, options)
	})
	if err != nil {
		if remote.IsGone(err) {
			s.lookups.add(location, nil)
		}
		return Entry{}, err
	}
	entry.Stat = entry.Snapshot.Stat
	s.lookups.add(location, &entry.Stat)
	file := s.inodes[entry.Stat.Inode]
	if file == nil {
		return entry, nil
	}
	if file.sendPostponedAttributes(ctx) {
		return s.lookupName(ctx, location, options)
	}
	if entry.Stat.ExtraLinkCount > 0 { // A lookup of another name does not change the name that handles lock.
		location = file.Ref.Location
	}
	entry.Stat = s.observeStat(location, entry.Stat)
	// Only a save can place the O_APPEND writes of an outdated handle. Its own fsync or close reports a refusal.
	for _, appender := range file.listWriters(func(h *openHandle) bool { return h.isBehind(h) }) {
		err = appender.save(ctx, &saveOptions{isImplicit: true})
		if remote.IsOutcomeUnknown(err) {
			return Entry{}, err
		}
		if err == nil {
			entry.Stat = file.addVisibleChanges(file.newest)
		}
	}
	return entry, nil
}

// findEntry returns the latest report on location, or nil if it has no entry. It asks only if the host has none.
func (s *Session) findEntry(ctx context.Context, location model.Location) (*model.Stat, error) {
	leased, remaining := s.remote.GetLeasedDirectory(location)
	if remaining > 0 {
		return &leased, nil
	}
	found, isKnown := s.lookups.find(location)
	if found.isVacant {
		return nil, nil
	}
	if isKnown {
		return found.stat, nil
	}
	entry, err := s.lookupName(ctx, location, remote.LookupOptions{})
	if err != nil {
		return nil, remote.IgnoreGone(err)
	}
	return &entry.Snapshot.Stat, nil
}

// GetStat is LookupName for an inode, which it follows through renames.
func (s *Session) GetStat(ref model.FileRef) (model.Stat, error) {
	reply, err := s.remote.FetchFile(s.remote.NewCallContext(), &protocol.GetFileRequest{File: ref}, false)
	if err != nil {
		return model.Stat{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.observeStat(reply.Location, reply.Snapshot.Stat), nil
}

// ReadSymlink returns the target of the symlink that a lookup has described with stat.
func (s *Session) ReadSymlink(ref model.FileRef, stat model.Stat) ([]byte, error) {
	snapshot := s.remote.FindRecentSnapshot(&stat)
	if snapshot == nil {
		reply, err := s.remote.FetchForOpen(s.remote.NewCallContext(), ref, false, false)
		if err != nil {
			return nil, err
		}
		snapshot = &reply.Snapshot
	}
	target := make([]byte, min(snapshot.Stat.Size, maxSymlinkBytes))
	return target, s.remote.ReadExtents(ref, target, 0, snapshot.Extents.Clip(0, uint64(len(target))), nil, true)
}

// mutateAs sends a mutation of id that belongs to no handle.
func mutateAs[Request any](ctx context.Context, s *Session, id ActorID,
	method rpc.Method[Request, protocol.FileReply], request *Request, requestID *model.RequestID,
) (*protocol.FileReply, error) {
	return s.sendAs(ctx, id, func(ctx context.Context, held *remote.Lease) (*protocol.FileReply, error) {
		return remote.Mutate(ctx, s.remote, held, method, request, requestID)
	})
}

// sendAs calls send without the mutex, and again under the next lease if that is all that it lacks.
func (s *Session) sendAs(
	ctx context.Context, id ActorID, send func(context.Context, *remote.Lease) (*protocol.FileReply, error),
) (*protocol.FileReply, error) {
	for {
		held, err := s.authorizeChange(ctx, id)
		if err != nil {
			return nil, err
		}
		reply, err := fetchUnlocked(s, func() (*protocol.FileReply, error) {
			return send(s.guardChanges(ctx, id), held)
		})
		if !held.CanRetry(err) {
			return reply, err
		}
	}
}

func (s *Session) awaitNames(ctx context.Context, kind model.Kind, locations ...model.Location) error {
	if !s.config.Strict {
		return nil
	}
	return s.callUnlocked(func() error { return s.remote.AwaitNames(ctx, kind, locations...) })
}

// CreateEntry makes an inode of any kind but a regular file.
func (s *Session) CreateEntry(caller Caller, request *protocol.CreateRequest) (model.Stat, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ctx, target := s.remote.NewCallContext(), s.describeTarget(caller, request.Location)
	request.User, request.LastRead = caller.User, target.lastRead
	reply, err := mutateAs(ctx, s, caller.Actor, mountrpc.Create, request, &request.ID)
	if err != nil {
		return model.Stat{}, s.finishCall(caller, err)
	}
	s.recordReplacement(caller, target, reply)
	stat := reply.Snapshot.Stat
	return stat, s.finishCall(caller, s.awaitNames(ctx, stat.Kind, request.Location))
}

// LinkFile gives a file another name. It first saves what the caller has written to it.
func (s *Session) LinkFile(caller Caller, request *protocol.LinkRequest) (model.Stat, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stat, err := s.linkFile(s.remote.NewCallContext(), caller, request)
	return stat, s.finishCall(caller, err)
}

func (s *Session) linkFile(ctx context.Context, caller Caller, request *protocol.LinkRequest) (model.Stat, error) {
	err := s.saveBeforeRename(ctx, caller, request.File.Inode, true)
	if file := s.inodes[request.File.Inode]; file != nil && s.config.SharesOpens {
		for _, creator := range file.listWriters((*openHandle).needsFirstSave) { // Its opens count as one writer.
			err = cmp.Or(err, creator.save(ctx, &saveOptions{caller: caller}))
		}
	}
	if err != nil {
		return model.Stat{}, err
	}
	source, _ := s.lookups.find(request.File.Location)
	s.transferStaleRead(caller, request.File.Location, source.stat)
	request.User, request.LastRead = caller.User, s.describeTarget(caller, request.Location).lastRead
	reply, err := mutateAs(ctx, s, caller.Actor, mountrpc.Link, request, &request.ID)
	if status.Is(err, status.WouldBlock) {
		err = ErrNeverSaved
	}
	if err != nil {
		return model.Stat{}, err
	}
	s.lookups.add(request.Location, &reply.Snapshot.Stat)
	stat := s.observeStat(request.File.Location, reply.Snapshot.Stat)
	return stat, s.awaitNames(ctx, stat.Kind, request.Location)
}

// RemoveEntry is unlink and rmdir. It returns the time of the change on the gateway's clock.
func (s *Session) RemoveEntry(caller Caller, request *protocol.RemoveRequest) (changeTime int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changeTime, err = s.removeEntry(s.remote.NewCallContext(), caller, request)
	return changeTime, s.finishCall(caller, err)
}

func (s *Session) removeEntry(ctx context.Context, caller Caller, request *protocol.RemoveRequest) (int64, error) {
	var err error
	if request.IsDirectory {
		err = s.checkRemovedDirectory(ctx, request.Location)
	} else {
		var stat *model.Stat
		stat, err = s.prepareTarget(ctx, caller, request.Location)
		request.LastRead = s.getLastReadForUnlink(caller.Actor, request.Location, stat)
	}
	if err != nil {
		return 0, err
	}
	request.User = caller.User
	reply, err := mutateAs(ctx, s, caller.Actor, mountrpc.Remove, request, &request.ID)
	if err != nil {
		return 0, err
	}
	stat := &reply.Snapshot.Stat
	s.lookups.add(request.Location, nil)
	if file := s.inodes[stat.Inode]; file != nil {
		s.releaseNames(file)
		if stat.ExtraLinkCount == 0 {
			file.removal.isLocal, file.removal.remover, file.isUnlinked = true, caller.Actor, true
		}
		file.expireStat()
	}
	return stat.ChangeTime, s.awaitNames(ctx, stat.Kind, request.Location)
}

// prepareTarget precedes the removal or the replacement of location, and returns its entry or nil.
func (s *Session) prepareTarget(ctx context.Context, caller Caller, location model.Location) (*model.Stat, error) {
	stat, err := s.findEntry(ctx, location)
	switch {
	case stat == nil:
	case stat.Kind == model.KindDirectory:
		err = s.checkRemovedDirectory(ctx, location)
	default:
		s.prepareRemoval(ctx, caller.Actor, s.inodes[stat.Inode])
	}
	return stat, err
}

func (s *Session) checkRemovedDirectory(ctx context.Context, location model.Location) error {
	return s.callUnlocked(func() error { return s.remote.CheckRemovedDirectory(ctx, location) })
}

// RenameEntry moves an entry. It first saves what the caller has written to it. It returns the time of the change on
// the gateway's clock.
func (s *Session) RenameEntry(caller Caller, request *protocol.RenameRequest) (changeTime int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changeTime, err = s.renameEntry(s.remote.NewCallContext(), caller, request)
	return changeTime, s.finishCall(caller, err)
}

func (s *Session) renameEntry(ctx context.Context, caller Caller, request *protocol.RenameRequest) (int64, error) {
	source, err := s.findEntry(ctx, request.Source)
	if source != nil && source.Kind == model.KindDirectory && request.Source != request.Target {
		request.ImportedDirectory, err = s.importSubtree(caller, source.Inode)
		ctx = s.remote.NewCallContext()
		if err == nil { // The feed may not have brought the caller's own object writes yet.
			err = s.awaitNames(ctx, model.KindDirectory, request.Source)
			ctx = s.remote.NewCallContext()
		}
	}
	if err != nil {
		return 0, err
	}
	replaced, err := s.prepareTarget(ctx, caller, request.Target)
	if err == nil && source != nil && request.Source != request.Target {
		err = s.prepareSource(ctx, caller, request, source, replaced != nil)
	}
	if err != nil {
		return 0, err
	}
	target := s.describeTarget(caller, request.Target)
	request.User, request.LastRead = caller.User, target.lastRead
	request.EarlierImport = s.remote.FindEarlierImport(request.Source, request.Target)
	reply, err := mutateAs(ctx, s, caller.Actor, mountrpc.Rename, request, &request.ID)
	if err != nil {
		return 0, err
	}
	stat := reply.Snapshot.Stat
	s.lookups.add(request.Source, nil)
	s.recordReplacement(caller, target, reply)
	s.reads.RecordBackup(reads.Actor(caller.Actor), request.Source, &stat)
	if replaced != nil {
		s.inodes[replaced.Inode].expireStat()
	}
	s.observeStat(reply.Location, stat)
	if source != nil && source.Inode == stat.Inode && stat.Kind != model.KindDirectory {
		s.runUnlocked(func() {
			s.reads.RecordRename(reads.Actor(caller.Actor), new(s.describeName(request.Source)), source)
		})
	}
	return stat.ChangeTime, s.awaitNames(ctx, stat.Kind, reply.Location, request.Source)
}

// importSubtree precedes the rename of directory, whose timeout the import could exceed. It returns directory, or 0
// after a refusal, which the rename then reports in its own terms.
func (s *Session) importSubtree(caller Caller, directory model.InodeID) (model.InodeID, error) {
	isKilled := func() bool { return s.frontEnd.IsKilled(caller) }
	err := s.callUnlocked(func() error { return s.remote.AwaitImport(directory, isKilled) })
	switch {
	case err == nil:
		return directory, nil
	case remote.IsOutcomeUnknown(err):
		return 0, err
	}
	return 0, nil
}

// prepareSource precedes the rename of source. If that replaces a file, the caller's bare create of it is saved too,
// because the target would otherwise have no object.
func (s *Session) prepareSource(
	ctx context.Context, caller Caller, request *protocol.RenameRequest, source *model.Stat, hasTarget bool,
) error {
	if source.Kind == model.KindDirectory {
		return s.reportReadsBelow(ctx, caller, source.Inode, request.Target)
	}
	s.transferStaleRead(caller, request.Source, source)
	return s.saveBeforeRename(ctx, caller, source.Inode, hasTarget && !request.NoReplace)
}

// saveBeforeRename saves what the caller has written to the file id. With includesCreation, it also saves
// the caller's bare create. The call shows nothing about other writers.
func (s *Session) saveBeforeRename(ctx context.Context, caller Caller, id model.InodeID, includesCreation bool) error {
	file := s.inodes[id]
	if file == nil {
		return s.takeUnreportedLoss(id)
	}
	err := s.awaitJobs(ctx, makeSaveKey(file))
	for _, h := range file.listWriters((*openHandle).hasChanges) {
		// Any writable open of a shared handle can have made its stores.
		isMapper := s.config.SharesOpens && h.writing.hasStores && h.isOpenForWritingBy(caller.Actor)
		isWriter := !h.IsEmptied() && (h.authors.includes(caller) || isMapper)
		isCreator := h.IsNeverSaved() && !h.HasWrites() && h.opener == caller.Actor
		awaitsFlush := h.saving.announcement != nil && !h.HasWrites()
		if (isWriter || isCreator && includesCreation) && !awaitsFlush {
			err = cmp.Or(err, h.save(ctx, &saveOptions{caller: caller}))
		}
	}
	return cmp.Or(err, s.checkLostChangesBeforeRename(caller, file), s.takeUnreportedLoss(id))
}

// transferStaleRead precedes a rename or a link of location, whose file has stat or is unknown.
func (s *Session) transferStaleRead(caller Caller, location model.Location, stat *model.Stat) {
	if stat != nil && stat.ImportRevision > 0 {
		s.runUnlocked(func() {
			s.reads.TransferStaleRead(reads.Actor(caller.Actor), new(s.describeName(location)), stat)
		})
	}
}
