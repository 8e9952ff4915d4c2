package client

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/mount/filestate"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const maintenanceParallelism = 16

// file is what the open handles of one inode share.
type file struct {
	// mutex also guards the state of each handle.
	mutex sync.Mutex
	filestate.File
	// checkTime is when a gateway last reported on the file, on clock.Now.
	checkTime time.Duration
	// locateTime is when Ref last was the file's location, on clock.Now. See updateLocations.
	locateTime time.Duration
	// wasUnlinked means that a gateway has reported the removal of the last name by a file program.
	wasUnlinked bool
	// remover is the process on this host that has last tried to remove the file, or 0.
	remover process.Thread
	handles []*Handle
	holders []*lockHolder
	// exclusiveCreator has created the file with O_EXCL. It is nil once the name no longer depends on the lease.
	exclusiveCreator *Handle
	// segments holds the written bytes that are not in a chunk yet, by their placeholder reference.
	segments map[*chunkref.Ref]*segment
}

func (f *file) recordStat(location model.Location, stat *model.Stat) {
	f.checkTime = clock.Now()
	f.RecordStat(location, stat)
}

// applyAttributes keeps a later save from undoing request.
func (f *file) applyAttributes(request *protocol.SetAttributesRequest) model.Stat {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.ApplyAttributes(request)
	for _, handle := range f.handles {
		// The chmod of another user does not cover unsaved bytes, which that user cannot have seen.
		if request.Mask&protocol.SetMode != 0 && !request.ClearsPrivileges && request.User == handle.unprivilegedWriter {
			handle.unprivilegedWriter = 0
		}
	}
	return f.GetVisibleStat(f.Newest)
}

// RecordUnprivilegedWriter precedes a change of content by a process of user that lacks CAP_FSETID.
func (h *Handle) RecordUnprivilegedWriter(user model.User) {
	h.file.mutex.Lock()
	defer h.file.mutex.Unlock()
	h.unprivilegedWriter = user
}

func (c *Client) findFile(inode model.InodeID) *file {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.files[inode]
}

// observeStat records a gateway's answer, and adds the unsaved bytes that this host can see.
func (c *Client) observeStat(location model.Location, stat model.Stat) model.Stat {
	file := c.findFile(stat.Inode)
	if file == nil {
		return stat
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.recordStat(location, &stat)
	return file.GetVisibleStat(stat)
}

// listHandles returns the open handles that isSelected accepts. It runs under their file's mutex.
func (c *Client) listHandles(isSelected func(*Handle) bool) (selected []*Handle) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		selected = append(selected, file.listHandles(isSelected)...)
	}
	return selected
}

func (f *file) listHandles(isSelected func(*Handle) bool) (selected []*Handle) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, handle := range f.handles {
		if isSelected(handle) {
			selected = append(selected, handle)
		}
	}
	return selected
}

// expireFilesAt makes the next Refresh of each handle at location ask the gateway.
func (c *Client) expireFilesAt(location model.Location) {
	for _, handle := range c.listHandles(func(handle *Handle) bool { return handle.file.Ref.Location == location }) {
		handle.file.mutex.Lock()
		handle.file.checkTime = 0
		handle.notifyChange()
		handle.file.mutex.Unlock()
	}
}

// keepFiles keeps the gateways from reclaiming the chunks and forwarding records that handles need.
func (c *Client) keepFiles() {
	defer c.releaseChunks()
	for clock.Sleep(c.ctx, c.terms.PinInterval) == nil {
		ctx, cancel := context.WithTimeout(c.ctx, c.terms.PinInterval)
		var calls errgroup.Group
		calls.SetLimit(maintenanceParallelism)
		calls.Go(func() error { return c.updateLocations(ctx) })
		c.pinChunks(ctx, &calls, clock.Now(), c.listChunks)
		for _, handle := range c.listHandles(func(handle *Handle) bool { return handle.getLease() != nil }) {
			calls.Go(func() error {
				_, err := handle.fetchSnapshot(ctx, true)
				return err
			})
		}
		if err := calls.Wait(); err != nil && c.ctx.Err() == nil {
			slog.Warn("open files could not be pinned", "error", err)
		}
		cancel()
	}
}
