package fuseserver

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// Without shared opens, two processes that map one file do not see each other's stores. LMDB keeps its mutex and the
// number of its last transaction in such a file. A second process reads an older number, and then overwrites
// acknowledged commits in the newest revision of the data file, so that its save loses no race.

var errSeparateMappings = status.Errorf(status.DataLoss,
	"the writer maps a file in which another process has stores that it cannot see: mount with --shared-opens")

// maxSyncerCount bounds fileNodes.syncers.
const maxSyncerCount = 8

// staleMapping is a mapped file that lacked the stores of another process when it had advances.
type staleMapping struct {
	file     *session.File
	advances handle.AdvanceCounts
}

// checkSeparateMappings precedes a write at offset. It refuses an edit in place without a lock if writer has mapped
// another file, and lacks the stores there of a process that has synced the edited file.
func (s *server) checkSeparateMappings(edited *description, writer session.Caller, offset uint64) error {
	stale := edited.staleMapping.Load()
	if stale == nil || stale.file.GetStatus().Advances != stale.advances {
		stale = s.findStaleMapping(edited, writer.Actor)
	}
	if stale != nil && offset < edited.file.GetStat().Size && !edited.file.IsEditUnderLock(writer) {
		return errSeparateMappings
	}
	return nil
}

// checkStoresOfSeparateMappings is checkSeparateMappings for the stores that a write-back at offset has just applied.
// They become a conflict copy, as do all later ones, and each msync fails.
func (s *server) checkStoresOfSeparateMappings(edited *description, offset uint64) {
	opener := session.Caller{Actor: edited.file.GetOpener()}
	if edited.hasRefusedStores.Load() || s.checkSeparateMappings(edited, opener, offset) != nil {
		edited.hasRefusedStores.Store(true)
		edited.file.MarkUnfinished()
	}
}

// findStaleMapping returns the mapping of writer that checkSeparateMappings describes, or nil. It also runs at the
// open of edited, because the other process can end before the first edit.
func (s *server) findStaleMapping(edited *description, writer session.ActorID) *staleMapping {
	ownByOther, siblings := map[*description]*description{}, edited.node.siblings
	s.mutex.Lock()
	for own := range s.mappers[writer] {
		for _, syncer := range siblings.syncers {
			for other := range s.mappers[syncer] {
				if syncer != writer && own.node.siblings == other.node.siblings && own.node.siblings != siblings {
					ownByOther[other] = own
				}
			}
		}
	}
	s.mutex.Unlock()
	for other, own := range ownByOther {
		_, hasStores := s.findStore(other.node.id, s.getPageCopies(other))
		if hasStores || other.file.GetStatus().HasWrites {
			return &staleMapping{own.file, own.file.GetStatus().Advances}
		}
	}
	return nil
}

// recordSyncer follows an fsync or a synchronous write through opened.
func (s *server) recordSyncer(opened *description, syncer session.Caller) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	siblings := opened.node.siblings
	if !s.config.SharesOpens && !slices.Contains(siblings.syncers, syncer.Actor) {
		siblings.syncers = append(siblings.syncers[max(0, len(siblings.syncers)+1-maxSyncerCount):], syncer.Actor)
	}
}
