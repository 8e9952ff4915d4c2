package client

import (
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

const (
	// rotationWindow is the most time on activeClock between the last read of a rotated log and its removal.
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
	clock      activeClock
}

type rotation struct {
	file     model.FileRef
	source   formerName
	lastRead atomic.Pointer[timedPosition]
	clock    *activeClock
	// startTime precedes the rename, on clock.Now.
	startTime time.Duration
}

type timedPosition struct {
	protocol.ReadPosition
	// time is on rotation.clock.
	time time.Duration
}

// markRotatedAppenders follows a rename or a read by thread. It skips the handles that were opened before minOpenTime.
func (c *Client) markRotatedAppenders(thread process.Thread, inode model.InodeID, minOpenTime time.Duration) {
	file := c.findFile(inode)
	if file == nil {
		return
	}
	for _, appender := range file.listHandles(func(handle *Handle) bool { return handle.isAppender && handle.openTime >= minOpenTime }) {
		if !thread.IsDescendantOf(appender.opener) && !appender.opener.IsDescendantOf(thread) {
			file.mutex.Lock()
			appender.state.MarkRotated()
			file.mutex.Unlock()
		}
	}
}

func (r *rotations) recordRename(file model.FileRef, source formerName, startTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byLocation == nil {
		r.byLocation = map[model.Location]*rotation{}
	}
	if oldest := r.ring[r.nextIndex]; oldest != nil && r.byLocation[oldest.file.Location] == oldest {
		delete(r.byLocation, oldest.file.Location)
	}
	renamed := &rotation{file: file, source: source, startTime: startTime, clock: &r.clock}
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
		r.lastRead.Store(&timedPosition{protocol.ReadPosition{Inode: stat.Inode, Revision: stat.Revision, Size: stat.Size}, r.clock.getTime()})
	}
}

// recordSave counts the result of request as read if it directly follows what was read. r may be nil.
func (r *rotation) recordSave(request *protocol.SaveRequest, saved *model.Stat) {
	if r == nil {
		return
	}
	if read := r.lastRead.Load(); read != nil && read.Revision+1 == saved.Revision && saved.Size-read.Size == request.Size-request.BaseSize {
		r.recordRead(saved)
	}
}

// describeRotation completes request if this host has renamed the file, and read it within rotationWindow.
func (c *Client) describeRotation(request *protocol.RemoveRequest) {
	r := c.rotations.findRotation(request.Location)
	if r == nil || r.lastRead.Load() == nil || r.clock.getTime()-r.lastRead.Load().time >= rotationWindow {
		return
	}
	if file := c.findFile(r.file.Inode); file != nil { // A timer must not save the program's own lines beyond the position.
		for _, appender := range file.listHandles(func(handle *Handle) bool { return handle.appendTimer != nil && !handle.state.IsRotated() }) {
			_ = appender.Save() // its own fsync or close reports the error
		}
	}
	request.Rotated = &r.lastRead.Load().ReadPosition
}
