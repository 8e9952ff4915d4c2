package session

import (
	"cmp"
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// inode is what the open handles of one file share.
type inode struct {
	remote.FileLocation
	// newest is a gateway's latest report on the file, and newestLocation the name for which it was made.
	newest         model.Stat
	newestLocation model.Location
	// checkTime is when a gateway last reported on the file, on clock.Now.
	checkTime time.Duration
	// isUnlinked means that the file had no name then.
	isUnlinked bool
	removal    removal
	// extended is what the host has last learned of the user.* attributes. A gateway keeps none without a name.
	extended []model.ExtendedAttribute
	// hasDisplacedAppends means that the file can have appended bytes at other offsets than their program assumes.
	hasDisplacedAppends bool

	// writers is the part of handles that is open for writing.
	handles, writers []*openHandle
	holders          map[holderKey]*holder
}

// addInode returns the entry of the file at ref, and creates it if necessary.
func (s *Session) addInode(ref model.FileRef, stat *model.Stat) *inode {
	file := s.inodes[ref.Inode]
	if file == nil {
		file = &inode{FileLocation: remote.FileLocation{Ref: ref, LocateTime: clock.Now()}}
		s.inodes[ref.Inode] = file
	}
	file.recordStat(ref.Location, stat)
	return file
}

func (s *Session) dropUnusedInode(file *inode) {
	if len(file.handles) == 0 && len(file.holders) == 0 && s.inodes[file.Ref.Inode] == file {
		delete(s.inodes, file.Ref.Inode)
	}
}

// recordStat takes a gateway's report, which can be older than an earlier one.
func (i *inode) recordStat(location model.Location, stat *model.Stat) {
	i.isUnlinked, i.checkTime = i.removal.isLocal, clock.Now()
	if cmp.Or(cmp.Compare(stat.Revision, i.newest.Revision), cmp.Compare(stat.ChangeTime, i.newest.ChangeTime)) >= 0 {
		i.Ref.Location, i.newestLocation, i.newest = location, location, *stat
	}
}

// observeStat records a gateway's report on any file, and returns it with the unsaved bytes that this host can see.
func (s *Session) observeStat(location model.Location, stat model.Stat) model.Stat {
	file := s.inodes[stat.Inode]
	if file == nil {
		return stat
	}
	file.recordStat(location, &stat)
	return file.addVisibleChanges(stat)
}

func (i *inode) addVisibleChanges(saved model.Stat) model.Stat {
	for _, writer := range i.writers {
		if writer.IsVisible() && writer.Base().Stat.Revision == saved.Revision {
			unsaved := writer.Describe(&saved)
			saved.Size, saved.Attributes.ModifyTime = unsaved.Size, unsaved.Attributes.ModifyTime
			break
		}
	}
	return saved
}

// listWriters returns a new list of the writable handles that isSelected accepts.
func (i *inode) listWriters(isSelected func(*openHandle) bool) (selected []*openHandle) {
	for _, writer := range i.writers {
		if isSelected(writer) {
			selected = append(selected, writer)
		}
	}
	return selected
}

// notifyOthers calls the OnChange of each handle but except, which may be nil.
func (i *inode) notifyOthers(except *openHandle) {
	for _, other := range i.handles {
		if other != except {
			other.notifyChange()
		}
	}
}

// fetchFile asks for the newest state of file, and records it. The reply is nil if the file has no name.
func (s *Session) fetchFile(
	ctx context.Context, file *inode, request protocol.GetFileRequest,
) (*protocol.FileReply, error) {
	request.File = file.Ref
	hasWriters := len(file.writers) > 0
	reply, err := fetchUnlocked(s, func() (*protocol.FileReply, error) {
		return s.remote.FetchFile(ctx, &request, hasWriters)
	})
	switch {
	case remote.IsGone(err):
		remover := model.LeaseEpoch(status.GetDetail(err))
		hasRemoverLease := func(h *openHandle) bool { return h.lease.IsOrPrecedes(remover) }
		file.removal.isLocal = file.removal.isLocal || slices.ContainsFunc(file.writers, hasRemoverLease)
		file.isUnlinked, file.checkTime = true, clock.Now()
		return nil, nil
	case err != nil:
		return nil, err
	case reply.Outcome == protocol.OutcomeApplied:
		file.recordStat(reply.Location, &reply.Snapshot.Stat)
	}
	return reply, nil
}

// Opens describes the handles that a host has of one file.
type Opens struct {
	// HasStaleReader means that a read-only handle cannot advance to the revision.
	HasStaleReader bool
	// IsWrittenOrLocked means that a handle is open for writing, or has locked the file.
	IsWrittenOrLocked bool
}

// DescribeOpens relates the open handles of a file to stat, its newest revision. It does no I/O.
func (s *Session) DescribeOpens(stat *model.Stat) (opens Opens) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.inodes[stat.Inode]
	if file == nil {
		return opens
	}
	for _, h := range file.handles {
		isStale := h.Base().Stat.Revision < stat.Revision && !h.CanAdvanceTo(stat, byAppend)
		opens.HasStaleReader = opens.HasStaleReader || isStale && !h.IsWritable()
		opens.IsWrittenOrLocked = opens.IsWrittenOrLocked || len(h.files) > 0 && (h.IsWritable() || h.hasLocked)
	}
	return opens
}
