package session

import (
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// A program reads the unsaved changes of a descriptor that it has inherited, as in `exec > f; echo x; gzip f`.

// InheritanceCheck reports whether a caller has inherited a descriptor of other, which was opened at openTime on
// clock.Now. It runs without the Session's mutex.
type InheritanceCheck func(other *File, openTime time.Duration) bool

// findInheritedWriter returns the newest of writers that isInherited accepts, or nil. It can release the mutex.
func (s *Session) findInheritedWriter(writers []*openHandle, isInherited InheritanceCheck) *openHandle {
	for _, writer := range slices.Backward(writers) {
		files, openTime := slices.Clone(writer.files), writer.openTime
		hasDescriptor := func() bool {
			return slices.ContainsFunc(files, func(other *File) bool { return isInherited(other, openTime) })
		}
		if s.ask(hasDescriptor, false) {
			return writer
		}
	}
	return nil
}

// inheritChanges ends the open of h. It can release the mutex.
func (h *openHandle) inheritChanges(isInherited InheritanceCheck) {
	writers := h.inode.listWriters(func(other *openHandle) bool { return other != h && h.CanInherit(other.Handle) })
	writer := h.session.findInheritedWriter(writers, isInherited)
	if writer != nil && h.InheritChanges(writer.Handle) {
		writer.isInherited = true
		h.notifyChange()
	}
}

// AddInheritedChanges gives stat the size and the mtime that an open by the caller of isInherited would read, and
// reports whether those come from unsaved changes. It sends no request.
func (s *Session) AddInheritedChanges(stat *model.Stat, isInherited InheritanceCheck) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.inodes[stat.Inode]
	if file == nil || s.config.SharesOpens {
		return false
	}
	hasChanges := func(h *openHandle) bool { return h.HasInheritableChanges(stat.Revision) }
	writer := s.findInheritedWriter(file.listWriters(hasChanges), isInherited)
	if writer == nil {
		return false
	}
	unsaved := writer.getStat()
	stat.Size, stat.Attributes.ModifyTime = unsaved.Size, unsaved.Attributes.ModifyTime
	return true
}
