package fuseserver

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Without shared opens, two processes that map one file do not see each other's stores. LMDB keeps its mutex and the
// number of its last transaction in such a file. A second process reads an older number, and then overwrites
// acknowledged commits in the newest revision of the data file, so that its save loses no race.

var errSeparateMappings = status.Errorf(status.DataLoss,
	"the writer maps a file in which another process has stores that it cannot see: mount with --shared-opens")

// checkSeparateMappings precedes a write at offset. It refuses an edit in place without a lock, if writer has mapped
// another file in which the last process to sync the edited file has unsaved stores.
func (s *server) checkSeparateMappings(edited *description, writer session.Caller, offset uint64) error {
	var suspects []*description
	s.mutex.Lock()
	previous := edited.node.siblings.lastSyncer
	if previous != writer.Actor && offset < edited.node.stat.Size && !s.config.SharesOpens {
		for own := range s.mappers[writer.Actor] {
			for other := range s.mappers[previous] {
				if own.node.siblings == other.node.siblings && own.node.siblings != edited.node.siblings {
					suspects = append(suspects, other)
				}
			}
		}
	}
	s.mutex.Unlock()
	if slices.ContainsFunc(suspects, s.hasUnsavedStores) && !edited.file.IsEditUnderLock(writer) {
		return errSeparateMappings
	}
	return nil
}

func (s *server) hasUnsavedStores(mapped *description) bool {
	_, hasStores := s.findStore(mapped.node.id, s.getPageCopies(mapped))
	return hasStores || mapped.file.GetStatus().HasWrites
}

// recordSyncer follows an fsync or a synchronous write through opened.
func (s *server) recordSyncer(opened *description, syncer session.Caller) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened.node.siblings.lastSyncer = syncer.Actor
}
