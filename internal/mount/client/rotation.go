package client

import (
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// rotationWindow is the most time between the last read of a rotated log and its removal.
	rotationWindow = time.Minute
	// rotationCount is how many of the latest renames are remembered.
	rotationCount = 4096
)

// rotations supplies RemoveRequest.Rotated: how far this host has read the files that it renamed.
type rotations struct {
	mutex      sync.Mutex
	byLocation map[model.Location]*rotation
	ring       [rotationCount]*rotation
	nextIndex  int
}

type rotation struct {
	file     model.FileRef
	lastRead atomic.Pointer[timedPosition]
}

type timedPosition struct {
	protocol.ReadPosition
	// time is on clock.Now.
	time time.Duration
}

func (r *rotations) recordRename(file model.FileRef) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byLocation == nil {
		r.byLocation = map[model.Location]*rotation{}
	}
	if oldest := r.ring[r.nextIndex]; oldest != nil && r.byLocation[oldest.file.Location] == oldest {
		delete(r.byLocation, oldest.file.Location)
	}
	renamed := &rotation{file: file}
	r.byLocation[file.Location], r.ring[r.nextIndex] = renamed, renamed
	r.nextIndex = (r.nextIndex + 1) % rotationCount
}

// findRotation returns nil unless this host has renamed a file to location.
func (r *rotations) findRotation(location model.Location) *rotation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byLocation[location]
}

// recordRead assumes that the reader continues to the end of the revision that stat describes. r may be nil.
func (r *rotation) recordRead(stat *model.Stat) {
	if r != nil && r.file.Inode == stat.Inode {
		r.lastRead.Store(&timedPosition{protocol.ReadPosition{Inode: stat.Inode, Revision: stat.Revision, Size: stat.Size}, clock.Now()})
	}
}

// getPosition returns nil unless the file was read within rotationWindow. r may be nil.
func (r *rotation) getPosition() *protocol.ReadPosition {
	if r != nil {
		if read := r.lastRead.Load(); read != nil && clock.Now()-read.time < rotationWindow {
			return &read.ReadPosition
		}
	}
	return nil
}
