package client

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

const (
	// rotationWindow is the most time on activeClock between the last read of a rotated log and its removal.
	// After it, lines are kept only if a handle that opened a former name has written.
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
	file   model.FileRef
	source formerName
	// revision is that of the file at the rename.
	revision model.Revision
	// startTime precedes the rename, on clock.Now.
	startTime time.Duration
	archive   archivePositions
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

func (r *rotations) recordRename(file model.FileRef, revision model.Revision, source formerName, startTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byLocation == nil {
		r.byLocation = map[model.Location]*rotation{}
	}
	if oldest := r.ring[r.nextIndex]; oldest != nil && r.byLocation[oldest.file.Location] == oldest {
		delete(r.byLocation, oldest.file.Location)
	}
	renamed := &rotation{file: file, revision: revision, source: source, startTime: startTime, archive: archivePositions{inode: file.Inode, clock: &r.clock}}
	r.byLocation[file.Location], r.ring[r.nextIndex] = renamed, renamed
	r.nextIndex = (r.nextIndex + 1) % rotationCount
}

// findRotation returns nil unless this host has renamed a file to location.
func (r *rotations) findRotation(location model.Location) *rotation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byLocation[location]
}

// getArchive returns nil if r is nil.
func (r *rotation) getArchive() *archivePositions {
	if r == nil {
		return nil
	}
	return &r.archive
}

// ReadsRotatedLog reports whether h reads an appended file that this host has just renamed, or that has grown since.
// Only without the page cache does the mount learn that such a reader has reached the end.
func (h *Handle) ReadsRotatedLog() bool {
	stat := h.GetStat()
	return h.rotation != nil && h.rotation.file.Inode == stat.Inode && max(stat.AppendBase, 1) < stat.Revision &&
		(stat.Revision > h.rotation.revision || h.openTime-h.rotation.startTime < rotationWindow)
}

// describeRotation completes the request of thread if this host has renamed and read the file.
func (c *Client) describeRotation(thread process.Thread, request *protocol.RemoveRequest) {
	r := c.rotations.findRotation(request.Location)
	if r == nil {
		return
	}
	remover := thread.GetProcess()
	if recent, earlier := r.archive.findShortest(remover); recent == nil && earlier == nil {
		return
	}
	if file := c.findFile(r.file.Inode); file != nil { // A timer must not save the program's own lines beyond the position.
		for _, appender := range file.listHandles(func(handle *Handle) bool { return handle.appendTimer != nil && !handle.state.IsRotated() }) {
			_ = appender.Save() // its own fsync or close reports the error
		}
	}
	request.Rotated, request.EarlierRotated = r.archive.findShortest(remover)
}
