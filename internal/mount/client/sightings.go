package client

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	sightingSlotCount = 4096
	// maxRenameLookupAge bounds the time from the kernel's lookup of the target of a rename to the rename request.
	maxRenameLookupAge = time.Second
)

var locationSeed = maphash.MakeSeed()

// sightings orders the imports that this host has seen against the files that it has created, which
// two shards cannot do if the events are close. Its tables are direct-mapped: a collision leaves the
// order to the gateways.
type sightings struct {
	// The values of imports are model.Stat.ImportIndex, and those of creations are inode ids.
	imports, creations sightingTable
}

type sightingTable [sightingSlotCount]atomic.Pointer[sighting]

type sighting struct {
	location model.Location
	value    uint64
	time     time.Duration
}

func (t *sightingTable) getSlot(location model.Location) *atomic.Pointer[sighting] {
	return &t[maphash.Comparable(locationSeed, location)%sightingSlotCount]
}

func (t *sightingTable) findSighting(location model.Location) *sighting {
	if found := t.getSlot(location).Load(); found != nil && found.location == location {
		return found
	}
	return nil
}

// recordImport keeps the time of the first reply that showed importIndex at location.
func (s *sightings) recordImport(location model.Location, importIndex uint64) {
	if known := s.imports.findSighting(location); importIndex != 0 && (known == nil || known.value < importIndex) {
		s.imports.getSlot(location).Store(&sighting{location, importIndex, clock.Now()})
	}
}

// recordCreation notes that the request that created file was sent after startTime.
func (s *sightings) recordCreation(file model.FileRef, startTime time.Duration) {
	s.creations.getSlot(file.Location).Store(&sighting{file.Location, uint64(file.Inode), startTime})
}

// findEarlierImport returns the protocol.RenameRequest.EarlierImport of a rename.
func (s *sightings) findEarlierImport(source, target model.Location) (earlier protocol.EarlierImport) {
	created, imported := s.creations.findSighting(source), s.imports.findSighting(target)
	if imported != nil && created != nil && imported.time < created.time {
		earlier.Inode, earlier.ImportIndex = model.InodeID(created.value), imported.value
	}
	if imported != nil && clock.Now()-imported.time > maxRenameLookupAge {
		earlier.IndexBeforeCall = imported.value
	}
	return earlier
}
