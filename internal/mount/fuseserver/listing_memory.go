package fuseserver

import (
	"maps"
	"slices"
)

// maxDecodedEntryCount bounds the decoded entries of all listings.
const maxDecodedEntryCount = 1 << 17

// trimEntries frees the decoded page. Its entries that no reply has carried have no offset yet, and are fetched again.
// The others stay compressed. It requires l.mutex.
func (l *listing) trimEntries() {
	const minKeptCount = 3 // The first page must keep a name after "." and "..".
	if len(l.entries) < minKeptCount {
		return
	}
	kept := max(l.returnedCount, l.firstOffset+minKeptCount)
	if kept < l.entryCount && l.firstOffset+uint64(len(l.entries)) == l.entryCount {
		l.entries, l.entryCount, l.hasMore, l.isTrimmed = l.entries[:kept-l.firstOffset], kept, true, true
		l.lastName, l.pages[len(l.pages)-1] = l.entries[len(l.entries)-1].Name, listingPage{firstOffset: l.firstOffset}
	}
	l.compressEntries()
	l.entries = nil
}

// countEntries updates the share of l in s.decodedEntryCount. It requires l.mutex.
func (s *server) countEntries(l *listing) {
	s.decodedEntryCount.Add(int64(len(l.entries) - l.countedEntryCount))
	l.countedEntryCount = len(l.entries)
}

// limitListings trims idle listings until the decoded entries are within maxDecodedEntryCount.
func (s *server) limitListings() {
	if s.decodedEntryCount.Load() <= maxDecodedEntryCount {
		return
	}
	s.mutex.Lock()
	candidates := slices.Collect(maps.Values(s.listings))
	s.mutex.Unlock()
	for _, candidate := range candidates {
		if s.decodedEntryCount.Load() > maxDecodedEntryCount && candidate.mutex.TryLock() {
			candidate.trimEntries()
			s.countEntries(candidate)
			candidate.mutex.Unlock()
		}
	}
}
