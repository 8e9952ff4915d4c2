package session

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A gateway keeps what a caller replaces without having read it. This file tells the table of reads what each actor
// has seen, and tells the gateway what the table knows.

const (
	minRecentLookupCount = 4096
	// readerSweepInterval is far below the time after which a front end reuses the id of an actor.
	readerSweepInterval = time.Second
	// recentImportLifetime is the default race window, and recentSaveLifetime exceeds the usual time until an export.
	recentImportLifetime = 15 * time.Minute
	recentSaveLifetime   = 5 * time.Second
)

// recentLookups holds the last report on at least minRecentLookupCount names. It carries the lookup of a name to the
// rename or the removal that follows.
type recentLookups struct {
	current, previous map[model.Location]recentLookup
}

type recentLookup struct {
	// stat describes the last file that had the name, or is nil. It never changes.
	stat     *model.Stat
	isVacant bool
}

// add records that location has the file with stat, or no entry if that is nil.
func (r *recentLookups) add(location model.Location, stat *model.Stat) {
	var added recentLookup
	if stat != nil {
		added.stat = new(*stat)
	} else {
		added, _ = r.find(location)
		added.isVacant = true
	}
	if r.current == nil || len(r.current) == minRecentLookupCount {
		r.current, r.previous = map[model.Location]recentLookup{}, r.current
	}
	r.current[location] = added
}

func (r *recentLookups) find(location model.Location) (found recentLookup, isKnown bool) {
	found, isKnown = r.current[location]
	if !isKnown {
		found, isKnown = r.previous[location]
	}
	return found, isKnown
}

// describeName runs without the mutex, because it asks the front end for the path.
func (s *Session) describeName(location model.Location) reads.Name {
	return reads.Name{Location: location, Directories: s.remote.ListKnownDirectories(location.Directory)}
}

// observedRead is a read that the table does not have yet.
type observedRead struct {
	reads.Read
	readers []ActorID
	// isCertain means that the program has seen the bytes. isAtEnd means that they include the last.
	isCertain, isAtEnd bool
}

func (h *openHandle) describeRead(readers ...ActorID) *observedRead {
	base := &h.Base().Stat
	read := reads.Read{
		Name: reads.Name{Location: h.inode.newestLocation}, Newest: new(h.inode.newest),
		Revision: base.Revision, CompleteRevision: reads.GetUnappendedRevision(base),
	}
	return &observedRead{Read: read, readers: slices.Compact(readers)}
}

// observeRead accompanies the choice of the bytes [start, end) for a read. It returns what recordRead needs, or nil.
func (h *openHandle) observeRead(caller Caller, start, end uint64, purpose readPurpose) *observedRead {
	if purpose == readInternally {
		return nil
	}
	reader, base := h.getActor(caller), &h.Base().Stat
	showsBase := h.ShowsBase(start, end)
	read := handle.Read{Start: start, End: end, IsCached: purpose == readForCache}
	h.RecordRead(read)
	h.noteSuspectRead(caller, start, end)
	for _, writer := range h.listDependentWriters(reader) {
		known := read
		if h.session.config.KeepsViews { // The front end would go on writing at the end that it has cached.
			known.End = min(known.End, writer.Size())
		}
		writer.changeContent(func() bool { return writer.RecordReadElsewhere(h.Base(), known) })
	}
	current := protocol.FileRevision{Inode: base.Inode, Revision: base.Revision}
	isAtEnd := purpose == readByCall && end >= base.Size
	if !showsBase || h.reading.recorded == current && h.reading.reader == reader && !isAtEnd {
		return nil
	}
	seen := h.describeRead(h.opener, reader)
	if h.session.config.SharesOpens { // The opener of the handle need not be that of the reader's File.
		seen.readers = []ActorID{reader}
	}
	seen.isCertain, seen.isAtEnd = purpose == readByCall || !h.IsWritable(), isAtEnd
	if seen.isCertain {
		h.reading.recorded, h.reading.reader, h.reading.awaitsRead = current, reader, false
		h.reading.pageRead = nil
	} else if !h.reading.hasHadStores {
		h.reading.pageRead = new(*seen)
	}
	return seen
}

// confirmPageRead precedes a save or a close of h. Pages that no store has followed were filled for a read. It can
// release the mutex.
func (h *openHandle) confirmPageRead() {
	seen := h.reading.pageRead
	h.reading.pageRead = nil
	if seen != nil && !h.reading.hasHadStores {
		seen.isCertain = true
		h.session.recordRead(seen)
	}
}

// listDependentWriters returns the handles of reader whose saves can depend on what it reads through h.
func (h *openHandle) listDependentWriters(reader ActorID) []*openHandle {
	if !h.IsAttached() || h.hasChanges() {
		return nil
	}
	return h.inode.listWriters(func(writer *openHandle) bool {
		isIdle := !writer.turn.isTaken
		return writer != h && writer.opener == reader && isIdle && writer.DependsOnReads(h.Base().Stat.Revision)
	})
}

// recordRead adds seen to the table, and reports whether it did. An uncertain read never ends the protection of an
// object write. It releases the mutex.
func (s *Session) recordRead(seen *observedRead) (isRecorded bool) {
	s.runUnlocked(func() {
		seen.Name = s.describeName(seen.Name.Location)
		for _, id := range seen.readers {
			reader := reads.Actor(id)
			isRecorded = seen.isCertain || !s.reads.WouldSupersede(reader, &seen.Read)
			if isRecorded {
				s.reads.RecordRead(reader, &seen.Read)
			}
			if isRecorded && seen.isAtEnd {
				s.reads.RecordEndRead(reader, protocol.FileRevision{Inode: seen.Newest.Inode, Revision: seen.Revision})
			}
		}
	})
	return isRecorded
}

// recordOpen notes a read-only open, because a cache of the front end can hide its reads. It releases the mutex.
func (h *openHandle) recordOpen(opener ActorID) {
	s, seen, isRecorded := h.session, h.describeRead(opener), false
	s.runUnlocked(func() {
		seen.Name = s.describeName(seen.Name.Location)
		isRecorded = s.reads.RecordOpen(reads.Actor(opener), &seen.Read)
	})
	if isRecorded {
		h.reading.recorded = protocol.FileRevision{Inode: seen.Newest.Inode, Revision: seen.Revision}
		h.reading.reader = 0
	} else {
		h.reading.awaitsRead = true
	}
}

// hasRecentContent reports whether the replacement of the base of h probably needs a retained copy unless it was read.
// A wrong answer costs a needless copy or a request.
func (h *openHandle) hasRecentContent() bool {
	stat, lifetime := &h.Base().Stat, recentSaveLifetime
	if stat.ImportRevision > 0 && stat.AppendBase <= stat.ImportRevision {
		lifetime = recentImportLifetime
	}
	return time.Since(time.Unix(0, stat.ChangeTime)) < lifetime
}

// recordInheritedRead notes that reader, which has inherited a descriptor of h, can have read it from a cache of
// the front end.
func (h *openHandle) recordInheritedRead(reader ActorID) {
	if reader != 0 && reader != h.reading.reader && h.reading.recorded.Inode != 0 {
		seen := h.describeRead(reader)
		seen.IsSuspected = true
		if !h.session.getLastRead(reader, seen.Name.Location, seen.Newest).Exists {
			h.session.recordRead(seen)
		}
	}
}

// recordInheritedReads runs before replacer changes file, which may be nil. It can still have the descriptors of its
// ancestors.
func (s *Session) recordInheritedReads(replacer ActorID, file *inode) {
	if file == nil {
		return
	}
	for _, h := range slices.Clone(file.handles) {
		isInherited := func(f *File) bool {
			return f.getOwnOpener() != replacer && slices.Contains(s.listLineage(replacer), f.getOwnOpener())
		}
		if h.Base().Stat.Revision < file.newest.ImportRevision && slices.ContainsFunc(slices.Clone(h.files), isInherited) {
			h.recordInheritedRead(replacer)
		}
	}
}

// getLastRead describes what id has seen of location, whose file has stat or is unknown. It releases the mutex.
func (s *Session) getLastRead(id ActorID, location model.Location, stat *model.Stat) protocol.LastRead {
	return s.queryReads(s.reads.GetLastRead, id, location, stat)
}

func (s *Session) queryReads(
	query func(reads.Actor, *reads.Name, *model.Stat) protocol.LastRead,
	id ActorID, location model.Location, stat *model.Stat,
) (read protocol.LastRead) {
	s.runUnlocked(func() { read = query(reads.Actor(id), new(s.describeName(location)), stat) })
	// A lock does not count after a read of an earlier revision: id can have copied that, and taken the lock later.
	if stat != nil && (!read.Exists || read.Known.Revision >= stat.Revision) && s.inodes[stat.Inode].hasHolder(id) &&
		!s.reads.HasOpenedBefore(reads.Actor(id), protocol.FileRevision{Inode: stat.Inode, Revision: stat.Revision}) {
		read.LockedInode = stat.Inode
	}
	return read
}

// changeTarget describes a name that a call is about to replace or remove.
type changeTarget struct {
	location model.Location
	// stat describes the file that has or last had the name, or is nil.
	stat     *model.Stat
	lastRead protocol.LastRead
}

// describeTarget precedes a create, a rename or a link to location. It releases the mutex.
func (s *Session) describeTarget(caller Caller, location model.Location) *changeTarget {
	found, _ := s.lookups.find(location)
	if found.stat != nil {
		s.recordInheritedReads(caller.Actor, s.inodes[found.stat.Inode])
	}
	return &changeTarget{location, found.stat, s.getLastRead(caller.Actor, location, found.stat)}
}

// getLastReadForUnlink is getLastRead that also says whether id can have read the file before the Session began.
func (s *Session) getLastReadForUnlink(id ActorID, location model.Location, stat *model.Stat) protocol.LastRead {
	read := s.queryReads(s.reads.GetLastReadForUnlink, id, location, stat)
	if !read.Exists && !read.MayBeForgotten && stat != nil && stat.ImportRevision > 0 {
		s.runUnlocked(func() { read.MayBeForgotten = s.frontEnd.PrecedesSession(id) })
	}
	return read
}

// recordReplacement follows a request that has put the file of reply at target. If the caller had not read the import
// that was there, that has a conflict copy now, and needs no second one under the name of a backup.
func (s *Session) recordReplacement(caller Caller, target *changeTarget, reply *protocol.FileReply) {
	replaced, read := target.stat, &target.lastRead
	s.lookups.add(reply.Location, &reply.Snapshot.Stat)
	if reply.Location == target.location && reply.Outcome != protocol.OutcomeConflict {
		s.reads.RecordSuccessor(reads.Actor(caller.Actor), target.location, read, reply.Snapshot.Stat.Inode)
	}
	if replaced != nil && read.Exists && read.ImportIndex < replaced.ImportIndex &&
		reply.Location == target.location && reply.Snapshot.Stat.Inode != replaced.Inode {
		s.reads.RecordPreservedImport(reads.Actor(caller.Actor), replaced)
	}
}

// reportReadsBelow precedes the rename of directory to the path of target. It finds the files in it that will get a
// path at which the caller has read, and tells the gateway which object write the caller saw there.
func (s *Session) reportReadsBelow(
	ctx context.Context, caller Caller, directory model.InodeID, target model.Location,
) error {
	reporter := &readReporter{session: s, caller: caller}
	reporter.calls.SetLimit(remote.MaintenanceParallelism)
	return s.callUnlocked(func() error {
		name := s.describeName(target)
		return cmp.Or(reporter.reportDirectory(ctx, directory, name.GetPath()), reporter.calls.Wait())
	})
}

// readReporter is the state of one reportReadsBelow. It runs without the mutex.
type readReporter struct {
	session *Session
	caller  Caller
	calls   errgroup.Group
}

func (r *readReporter) reportDirectory(ctx context.Context, directory model.InodeID, path reads.Path) error {
	s, reader := r.session, reads.Actor(r.caller.Actor)
	request := &protocol.ReadDirectoryRequest{Directory: directory}
	for hasMore := s.reads.HasReadBelow(reader, path); hasMore; {
		page, err := s.remote.ReadDirectory(ctx, request)
		if err != nil {
			return remote.IgnoreGone(err)
		}
		for _, entry := range page.Entries {
			request.After = entry.Name
			if entry.Kind == model.KindDirectory {
				err = cmp.Or(err, r.reportDirectory(ctx, entry.Inode, path.Join(entry.Name)))
				continue
			}
			file := model.FileRef{Location: model.Location{Directory: directory, Name: entry.Name}, Inode: entry.Inode}
			r.reportFile(file, path.Join(entry.Name))
		}
		if err != nil {
			return err
		}
		hasMore = page.More
	}
	return nil
}

func (r *readReporter) reportFile(file model.FileRef, path reads.Path) {
	s := r.session
	importIndex, exists := s.reads.GetPathRead(reads.Actor(r.caller.Actor), path)
	if !exists {
		return
	}
	r.calls.Go(func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		request := &protocol.SetAttributesRequest{File: file, PathImportIndex: &importIndex}
		_, err := mutateAs(s.remote.NewCallContext(), s, r.caller.Actor, mountrpc.SetAttributes, request, &request.ID)
		return remote.IgnoreGone(err)
	})
}

// forgetEndedReaders runs for the life of the Session, without the mutex.
func (s *Session) forgetEndedReaders() {
	clock.Repeat(s.remote.Context(), readerSweepInterval, func() bool {
		for _, reader := range s.reads.ListActors() {
			if s.frontEnd.HasEnded(ActorID(reader)) {
				s.reads.RemoveActor(reader)
			}
		}
		return true
	})
}
