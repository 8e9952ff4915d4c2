package session

import (
	"cmp"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// A Session that has adopted its lease continues the handles of an earlier one from their staged drafts.

// draftSerialBits of a labelled draft's id tell the handles with one label apart.
const draftSerialBits = 16

// SetDraftLabel lets a later Session recognize the draft of f by HasLabel. It must precede the first staging.
func (f *File) SetDraftLabel(label uint64) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	h := f.handle
	h.draftID = cmp.Or(h.draftID, label<<draftSerialBits|uint64(h.id)%(1<<draftSerialBits))
}

// SetDraftAuthor makes author the User of the next saves of f, instead of its first opener. 0 stands for several users.
// hasReadWriteOpen is that of protocol.SaveRequest.
func (f *File) SetDraftAuthor(author model.User, hasReadWriteOpen bool) {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	f.handle.user, f.handle.hasReadWriteOpen = author, hasReadWriteOpen
}

// HasLabel reports whether draftID is that of a File with label.
func HasLabel(draftID, label uint64) bool {
	return draftID>>draftSerialBits == label<<draftSerialBits>>draftSerialBits
}

func (h *openHandle) getDraftID() uint64 { return cmp.Or(h.draftID, uint64(h.id)) }

// Remains is what the inventory of Lease has of one handle. Draft or Creation is not nil.
type Remains struct {
	Lease    *remote.Lease
	Draft    *protocol.Draft
	Creation *protocol.CreatedFile
}

// GetFileRef returns where the file of r was.
func (r *Remains) GetFileRef() model.FileRef {
	if r.Creation != nil {
		return r.Creation.File
	}
	return r.Draft.Request.File
}

// RestoreFile returns a writable File with the unsaved changes of remains. Of options it uses only CheckAccess.
// It fails if the file has no name, because its draft can then lack writes that the earlier Session kept in memory.
func (s *Session) RestoreFile(caller Caller, remains Remains, options OpenOptions) (*File, error) {
	ref := remains.GetFileRef()
	reply, err := s.remote.FetchFile(s.remote.NewCallContext(), &protocol.GetFileRequest{File: ref}, false)
	if err == nil && options.CheckAccess != nil {
		err = options.CheckAccess(reply.Snapshot.Stat.Attributes)
	}
	if err != nil {
		return nil, err
	}
	ref.Location = reply.Location
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if remains.Lease.IsFenced() { // The end of the lease has made the draft a conflict copy.
		return nil, remote.ErrFenced
	}
	start := openStart{caller: caller, location: ref.Location, lease: remains.Lease, lockSequence: s.lockSequence}
	return s.restoreHandle(s.addInode(ref, &reply.Snapshot.Stat), &remains, start), nil
}

func (s *Session) restoreHandle(file *inode, remains *Remains, start openStart) *File {
	content := handle.RestoreCreation(model.Snapshot{Stat: file.newest})
	if remains.Draft != nil {
		content = handle.Restore(&remains.Draft.Request)
	}
	h := s.addHandle(file, content, start)
	opened := h.addFile(start, &OpenOptions{Write: true})
	s.dirty.add(h)
	if remains.Creation != nil && remains.Creation.IsExclusive {
		h.claimName()
	}
	if remains.Draft == nil {
		return opened
	}
	request := &remains.Draft.Request
	h.recordAuthor(start.caller)
	h.draftID, h.saving.hasDraft, h.user = request.DraftID, true, request.User
	h.hasReadWriteOpen = request.HasReadWriteOpen
	if request.MayStayOpen {
		h.saving.announcement = &announcement{request.GuardFiles}
	}
	if request.ClearsPrivileges {
		h.writing.unprivilegedWriter = cmp.Or(request.User, start.caller.User)
	}
	if request.Locked { // An unknown task has made the changes under a lock.
		h.authors.lockedTasks = []TaskID{0}
	}
	return opened
}

// GetSavedSnapshot returns the revision that f has reached, without unsaved changes. It does no I/O.
func (f *File) GetSavedSnapshot() model.Snapshot {
	f.session.mutex.Lock()
	defer f.session.mutex.Unlock()
	base := f.handle.Base()
	return model.Snapshot{Stat: base.Stat, Extents: slices.Clone(base.Extents)}
}

// RestoreReader returns a read-only File of base, which an earlier Session has had open, whatever ref has now.
func (s *Session) RestoreReader(caller Caller, ref model.FileRef, base model.Snapshot) *File {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := openStart{caller: caller, location: ref.Location, lockSequence: s.lockSequence}
	return s.addHandle(s.addInode(ref, &base.Stat), handle.Open(base, false), start).addFile(start, &OpenOptions{})
}
