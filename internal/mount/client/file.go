package client

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	maxPinBatchLength      = 4096
	maintenanceParallelism = 16
)

// file is what the open handles of one inode share.
type file struct {
	// mutex also guards the state of each handle.
	mutex sync.Mutex
	ref   model.FileRef
	// newest is the newest state that a gateway has reported.
	newest model.Stat
	// checkTime is when a gateway last reported on the file, on clock.Now.
	checkTime  time.Duration
	isUnlinked bool
	handles    []*Handle
	holders    []*lockHolder
	// segments holds the written bytes that are not in a chunk yet, by their placeholder reference.
	segments map[*chunkref.Ref]*segment
}

func (f *file) recordStat(location model.Location, stat *model.Stat) {
	f.checkTime, f.isUnlinked = clock.Now(), false
	if stat.Revision > f.newest.Revision || stat.Revision == f.newest.Revision && stat.ChangeTime >= f.newest.ChangeTime {
		f.ref.Location, f.newest = location, *stat
	}
}

// findVisibleWriter returns the handle whose unsaved bytes other handles at revision see, or nil.
func (f *file) findVisibleWriter(revision model.Revision) *Handle {
	for _, handle := range f.handles {
		if handle.base.Stat.Revision == revision && handle.isVisibleToHost() {
			return handle
		}
	}
	return nil
}

func (f *file) getVisibleStat(saved model.Stat) model.Stat {
	if writer := f.findVisibleWriter(saved.Revision); writer != nil {
		writer.deferredMask.Copy(&saved.Attributes, &writer.deferredAttributes)
		saved.Size, saved.Attributes.ModifyTime = writer.size, writer.modifyTime
	}
	return saved
}

// deferAttributes adds a change to the first save of a file that thread has created and written.
// It spares tar and cp -a up to three commands per file.
func (f *file) deferAttributes(thread process.Thread, request *protocol.SetAttributesRequest) (stat model.Stat, isDeferred bool) {
	isEligible := func(handle *Handle) bool {
		return handle.opener == thread && handle.base.Stat.Revision == 0 && handle.isVisibleToHost() && handle.writeLease.isTrusted()
	}
	creators := f.listHandles(isEligible)
	if len(creators) == 0 || request.Extended != nil {
		return stat, false
	}
	creator := creators[0]
	creator.operation.Lock()
	defer creator.operation.Unlock()
	f.mutex.Lock()
	if isDeferred = isEligible(creator) && creator.unresolved == nil; isDeferred {
		creator.deferredMask |= request.Mask &^ protocol.SetModifyTime
	}
	f.mutex.Unlock()
	if isDeferred {
		stat = f.applyAttributes(request)
	}
	return stat, isDeferred
}

// applyAttributes keeps a later save from undoing request.
func (f *file) applyAttributes(request *protocol.SetAttributesRequest) model.Stat {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request.Mask.Copy(&f.newest.Attributes, &request.Attributes)
	for _, handle := range f.handles {
		request.Mask.Copy(&handle.deferredAttributes, &request.Attributes)
		if request.Mask&protocol.SetModifyTime != 0 {
			handle.modifyTime = request.Attributes.ModifyTime
		}
		handle.notifyChange()
	}
	return f.getVisibleStat(f.newest)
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
	return file.getVisibleStat(stat)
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
	for _, handle := range c.listHandles(func(handle *Handle) bool { return handle.file.ref.Location == location }) {
		handle.file.mutex.Lock()
		handle.file.checkTime = 0
		handle.notifyChange()
		handle.file.mutex.Unlock()
	}
}

// keepFiles keeps the gateways from reclaiming the chunks and forwarding records that handles need.
func (c *Client) keepFiles() {
	for clock.Sleep(c.ctx, c.terms.PinInterval) == nil {
		ctx, cancel := context.WithTimeout(c.ctx, c.terms.PinInterval)
		var calls errgroup.Group
		calls.SetLimit(maintenanceParallelism)
		for shard, chunks := range c.listChunks() {
			for batch := range slices.Chunk(slices.Collect(maps.Keys(chunks)), maxPinBatchLength) {
				calls.Go(func() error {
					_, err := membership.CallShard(ctx, c.router, shard, mountrpc.PinChunks, &protocol.PinChunksRequest{Chunks: batch})
					return err
				})
			}
		}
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

func (c *Client) listChunks() map[statemachine.ShardID]map[chunkref.Ref]bool {
	chunks := map[statemachine.ShardID]map[chunkref.Ref]bool{}
	for _, handle := range c.listHandles(func(*Handle) bool { return true }) {
		handle.file.mutex.Lock()
		for _, extent := range slices.Concat(handle.base.Extents, handle.extents) {
			if ref := extent.Chunk; ref != nil && ref.Size > 0 {
				if chunks[ref.Shard] == nil {
					chunks[ref.Shard] = map[chunkref.Ref]bool{}
				}
				chunks[ref.Shard][*ref] = true
			}
		}
		handle.file.mutex.Unlock()
	}
	return chunks
}
