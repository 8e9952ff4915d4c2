package reconcile

import (
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// The record of a key knows only its last few versions, so the event of an older one would wait for another import. If
// the imports of a key outlast hintTimeout, none of those events would ever be acknowledged. The leader therefore
// remembers the versions whose events need no work. See journal/bugs/popular-keys-stalled-the-feed.md.

// versionGenerationLength covers 10 minutes at 650 versions per second.
const versionGenerationLength = 400_000

// versionSet has the last one to two generations of the versions and delete markers that were added to it. It is safe
// for concurrent use, and the zero value is empty.
type versionSet struct {
	mutex             sync.Mutex
	current, previous map[uint64]struct{}
}

// addVersions omits bucket.NullVersion, which names different writes.
func (s *versionSet) addVersions(key string, versions ...model.VersionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, version := range versions {
		if s.current == nil || len(s.current) >= versionGenerationLength {
			s.current, s.previous = map[uint64]struct{}{}, s.current
		}
		if version != bucket.NullVersion {
			s.current[hashKeyVersion(key, version)] = struct{}{}
		}
	}
}

func (s *versionSet) hasVersion(key string, version model.VersionID) bool {
	hash := hashKeyVersion(key, version)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isCurrent := s.current[hash]
	_, isPrevious := s.previous[hash]
	return isCurrent || isPrevious
}

// coversHints reports whether hints only announce versions in s.
func (s *versionSet) coversHints(key string, hints engine.Hints) bool {
	created, markers := hints.Created, hints.Markers
	hints.Created, hints.Markers = nil, nil
	isMissing := func(version model.VersionID) bool { return !s.hasVersion(key, version) }
	return hints.IsEmpty() && !slices.ContainsFunc(created, isMissing) && !slices.ContainsFunc(markers, isMissing)
}

// isHandled reports whether key needs no work: it announces a write of this process, or is an event whose effect an
// import has had. The audits that a scan requests are no events, and run in any case.
func (s *Service) isHandled(key *engine.KeyHints) bool {
	isEvent := key.Hints.Trusted != nil || len(key.Hints.Markers) > 0
	return s.ownVersions.coversHints(key.Key, key.Hints) ||
		isEvent && s.importedVersions.coversHints(key.Key, key.Hints)
}

// hasImportedOtherEvent reports whether key is an event without a version that has preceded a finished import.
func (w *workers) hasImportedOtherEvent(key *engine.KeyHints) bool {
	if key.Hints.OtherEventAge <= 0 {
		return false
	}
	importTime, isKnown := w.otherEventImports.GetIfPresent(key.Key)
	return isKnown && clock.Now()-key.Hints.OtherEventAge < importTime
}
