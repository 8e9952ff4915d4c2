package remote

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	observationSlotCount = 4096
	// maxRenameLookupAge bounds the time from the kernel's lookup of the target of a rename to the rename request.
	maxRenameLookupAge = time.Second
)

var locationSeed = maphash.MakeSeed()

// observationTable has the latest observation of some locations. It is direct-mapped, so it forgets at a collision.
type observationTable [observationSlotCount]atomic.Pointer[observation]

type observation struct {
	location model.Location
	value    uint64
	// time is on clock.Now.
	time time.Duration
}

func (t *observationTable) addObservation(added observation) {
	t[maphash.Comparable(locationSeed, added.location)%observationSlotCount].Store(&added)
}

func (t *observationTable) addObservations(observations []observation) {
	for _, added := range observations {
		t.addObservation(added)
	}
}

func (t *observationTable) listObservations() (observations []observation) {
	for index := range t {
		if found := t[index].Load(); found != nil {
			observations = append(observations, *found)
		}
	}
	return observations
}

func (t *observationTable) findObservation(location model.Location) *observation {
	found := t[maphash.Comparable(locationSeed, location)%observationSlotCount].Load()
	if found == nil || found.location != location {
		return nil
	}
	return found
}

// importObservations orders the imports that this host has seen against the files that it has created, which
// two shards cannot do if the events are close. What it has forgotten, the gateways order.
type importObservations struct {
	// The values of imports are model.Stat.ImportIndex, and those of creations are inode ids.
	imports, creations observationTable
}

// recordImport keeps the time of the first reply that showed importIndex at location.
func (o *importObservations) recordImport(location model.Location, importIndex uint64) {
	if importIndex == 0 {
		return
	}
	if known := o.imports.findObservation(location); known == nil || known.value < importIndex {
		o.imports.addObservation(observation{location, importIndex, clock.Now()})
	}
}

// RecordCreation notes that the request that created file was sent after startTime.
func (c *Client) RecordCreation(file model.FileRef, startTime time.Duration) {
	c.imports.creations.addObservation(observation{file.Location, uint64(file.Inode), startTime})
}

// FindEarlierImport returns the protocol.RenameRequest.EarlierImport of a rename.
func (c *Client) FindEarlierImport(source, target model.Location) (earlier protocol.EarlierImport) {
	created, imported := c.imports.creations.findObservation(source), c.imports.imports.findObservation(target)
	if imported != nil && created != nil && imported.time < created.time {
		earlier.Inode, earlier.ImportIndex = model.InodeID(created.value), imported.value
	}
	if imported != nil && clock.Now()-imported.time > maxRenameLookupAge {
		earlier.IndexBeforeCall = imported.value
	}
	return earlier
}
