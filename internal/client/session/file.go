package session

import (
	"cmp"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// HandleID identifies the content and the draft that one or more Files share.
type HandleID uint64

// File is one open file description. It is safe for concurrent use.
type File struct {
	session  *Session
	handle   *openHandle
	onChange func()
	// opener and openTime are zero if the opener of the handle has also made this open.
	opener   ActorID
	openTime time.Duration
	// isWritable is also set for a read-only open that has created the file, and so must save it.
	isWritable bool
	// resizeGeneration is one more than the saveState.generation of the last resize through this open, or 0.
	resizeGeneration uint64
	// siblingFailure is the error of a closed handle that has lost its changes. The next Sync reports it.
	siblingFailure error
}

// openHandle does the I/O that its handle.Handle calls for.
type openHandle struct {
	*handle.Handle
	session *Session
	inode   *inode
	id      HandleID
	// draftID, unless 0, names its staged draft instead of id.
	draftID uint64
	// files is empty after the last close.
	files []*File

	opener ActorID
	// user is recorded as the author of the saves.
	user model.User
	// lease is the lease under which the handle was opened for writing, or nil.
	lease *remote.Lease
	// openTime is on clock.Now. shardOpenTime is the protocol.SaveRequest.OpenTime of a writable handle.
	openTime      time.Duration
	shardOpenTime model.ShardTime
	// openLocation is the name that was opened. It had the file while its Stat.SeparationCount was separationCount.
	openLocation    model.Location
	separationCount uint32
	// nameClaim is set while the handle is in Session.exclusiveCreators.
	nameClaim Claim
	// inodeNumber is that of File.SetInodeNumber, or 0.
	inodeNumber uint64

	// lockSequence is that of the newest grant that the content of the handle is known to follow.
	lockSequence uint64
	// lockedTask has last used the handle under a lock, that with lockedUseSequence. Stores to a mapping count as its
	// writes.
	lockedTask        TaskID
	lockedUseSequence uint64
	// hasLocked means that a lock has been granted through the handle.
	hasLocked bool
	// isInherited means that another handle has previewed changes of this one that were not visible.
	isInherited bool
	// hasAppender is set by File.SetAppender.
	hasAppender bool
	// hasReadWriteOpen is set by File.SetDraftAuthor.
	hasReadWriteOpen bool

	// turn serializes changes, saves and advances. Reads do not take it.
	turn    turn
	access  accessState
	authors authors
	writing writeState
	saving  saveState
	reading readState

	postponed postponedAttributes
}

func (h *openHandle) getStat() model.Stat { return h.Describe(&h.inode.newest) }

// getTarget returns the file that holds the base of h and receives its saves.
func (h *openHandle) getTarget() model.FileRef {
	if conflictCopy := h.Copy(); conflictCopy != nil && conflictCopy.Inode != 0 {
		return *conflictCopy
	}
	return h.inode.Ref
}

func (h *openHandle) notifyChange() {
	for _, opened := range h.files {
		if opened.onChange != nil {
			opened.onChange()
		}
	}
}

// Status describes a File.
type Status struct {
	Advances handle.AdvanceCounts
	// NewestRevision is the newest revision of the file that a gateway has reported, and IsUnlinked says that the file
	// then had no name.
	NewestRevision model.Revision
	IsUnlinked     bool
	// IsDirty means that the handle has something to publish, and HasWrites that this includes bytes.
	IsDirty, HasWrites bool
	// IsFileLocked means that a caller on this host holds or requests a lock on the file.
	IsFileLocked bool
	// AwaitsRead means that the Session must learn of the next read, by ReadAt or ReadPages.
	AwaitsRead bool
	// HasRecentContent means that a read which the Session does not learn of can cause a needless retained copy.
	HasRecentContent bool
}

// GetStatus does no I/O.
func (f *File) GetStatus() Status {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	return Status{
		Advances: h.Advances(), NewestRevision: h.inode.newest.Revision, IsUnlinked: h.inode.isUnlinked,
		IsDirty: h.hasChanges(), HasWrites: h.HasWrites(), IsFileLocked: len(h.inode.holders) > 0,
		AwaitsRead:       h.reading.awaitsRead || len(h.listDependentWriters(h.opener)) > 0,
		HasRecentContent: h.hasRecentContent(),
	}
}

// GetStat describes what f reads, with the file's newest known owner and mode. It does no I/O.
func (f *File) GetStat() model.Stat {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.getStat()
}

// ExcludesByLock reports whether f has a lock on its file, while other has had one and has none now. It does no I/O.
func (f *File) ExcludesByLock(other *File) bool {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.isLocked() && other.handle.hasLocked && !other.handle.isLocked()
}

// GetFileRef returns the file's last known location.
func (f *File) GetFileRef() model.FileRef {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	return f.handle.inode.Ref
}

// GetHandleID is equal for Files that share their content.
func (f *File) GetHandleID() HandleID { return f.handle.id }

// GetOpener returns the actor that opened the handle of f.
func (f *File) GetOpener() ActorID { return f.handle.opener }

// IsOpenedBy reports whether id has opened f itself, which can have joined or reopened the handle.
func (f *File) IsOpenedBy(id ActorID) bool { return f.getOwnOpener() == id }

// getOwnOpener returns the actor that opened f itself, which can have joined or reopened the handle.
func (f *File) getOwnOpener() ActorID { return cmp.Or(f.opener, f.handle.opener) }

// isOpenForWritingBy reports whether id has opened a writable File of h that is still open.
func (h *openHandle) isOpenForWritingBy(id ActorID) bool {
	return slices.ContainsFunc(h.files, func(f *File) bool { return f.isWritable && f.getOwnOpener() == id })
}

// getActor returns the actor to which a call on h is attributed.
func (h *openHandle) getActor(caller Caller) ActorID { return cmp.Or(caller.Actor, h.opener) }
