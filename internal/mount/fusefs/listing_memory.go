package fusefs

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
	if kept := max(l.returnedCount, l.firstOffset+minKeptCount); kept < l.entryCount && l.firstOffset+uint64(len(l.entries)) == l.entryCount {
		l.entries, l.entryCount, l.hasMore, l.isTrimmed = l.entries[:kept-l.firstOffset], kept, true, true
		l.lastName, l.pages[len(l.pages)-1] = l.entries[len(l.entries)-1].Name, listingPage{firstOffset: l.firstOffset}
	}
	l.compressEntries()
	l.entries = nil
}

// countEntries updates the share of l in fs.decodedEntryCount. It requires l.mutex.
func (fs *fileSystem) countEntries(l *listing) {
	fs.decodedEntryCount.Add(int64(len(l.entries) - l.countedEntryCount))
	l.countedEntryCount = len(l.entries)
}

// limitListings trims idle listings until the decoded entries are within maxDecodedEntryCount.
func (fs *fileSystem) limitListings() {
	if fs.decodedEntryCount.Load() <= maxDecodedEntryCount {
		return
	}
	fs.mutex.Lock()
	candidates := slices.Collect(maps.Values(fs.listings))
	fs.mutex.Unlock()
	for _, candidate := range candidates {
		if fs.decodedEntryCount.Load() > maxDecodedEntryCount && candidate.mutex.TryLock() {
			candidate.trimEntries()
			fs.countEntries(candidate)
			candidate.mutex.Unlock()
		}
	}
}
