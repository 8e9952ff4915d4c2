package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// progressInterval is below half of the 2 s within which the mtime of a file in progress must advance.
const progressInterval = 750 * time.Millisecond

// reportProgress advances, on all hosts, the mtime of the file of each handle that listUnsaved returns for a whole interval.
func (c *Client) reportProgress(listUnsaved func() []*Handle) {
	var previous map[*Handle]model.Revision
	clock.Repeat(c.ctx, progressInterval, func() bool {
		unsaved, filesByShard := map[*Handle]model.Revision{}, map[statemachine.ShardID][]protocol.FileProgress{}
		for _, handle := range listUnsaved() {
			handle.file.mutex.Lock()
			progress := protocol.FileProgress{File: handle.state.Target(), Base: handle.state.Base().Stat.Revision, ModifyTime: time.Now().UnixNano()}
			unsaved[handle] = progress.Base
			// The save must not repeat a time that other hosts have seen with the previous content.
			if base, found := previous[handle]; found && base == progress.Base {
				if !handle.state.AdvanceModifyTime(progress.ModifyTime + 1) {
					progress.ModifyTime = protocol.NoModifyTime
				}
				shard := progress.File.Location.Directory.Home()
				filesByShard[shard] = append(filesByShard[shard], progress)
			}
			handle.file.mutex.Unlock()
		}
		if previous = unsaved; len(filesByShard) > 0 {
			c.sendProgress(filesByShard)
		}
		return true
	})
}

func (c *Client) listUnsavedHandles() []*Handle {
	return c.listHandles(func(handle *Handle) bool {
		return handle.state.NeedsSave() && handle.writeLease.getActive().isTrusted()
	})
}

// reportStores is reportProgress for the handles whose only changes are stores that the kernel has yet to write back.
func (c *Client) reportStores() {
	const pausePerScanTime = 10 // bounds the share of a core that the scans take
	var nextScanTime time.Duration
	c.reportProgress(func() []*Handle {
		frontEnd := c.frontEnd.Load()
		if delay := nextScanTime - clock.Now(); frontEnd == nil || delay > 0 && clock.Sleep(c.ctx, delay) != nil {
			return nil
		}
		startTime := clock.Now()
		defer func() { nextScanTime = startTime + pausePerScanTime*(clock.Now()-startTime) }()
		return (*frontEnd).ListHandlesWithStores(func(handle *Handle) bool {
			handle.file.mutex.Lock()
			defer handle.file.mutex.Unlock()
			return !handle.state.IsDirty() && !handle.state.IsLocal() && handle.state.Failure() == nil && handle.writeLease.getActive().isTrusted()
		})
	})
}

// ResumeProgress follows a touch of inode. The current time is no choice of a program, so the mtime
// advances again with the unsaved writes, and with their save.
func (c *Client) ResumeProgress(inode model.InodeID) {
	if file := c.findFile(inode); file != nil {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		file.ClearExplicitTimes()
	}
}

// sendProgress ignores failures, because the next reports supersede these.
func (c *Client) sendProgress(filesByShard map[statemachine.ShardID][]protocol.FileProgress) {
	ctx, cancel := context.WithTimeout(c.ctx, progressInterval)
	defer cancel()
	var calls sync.WaitGroup
	for shard, files := range filesByShard {
		for batch := range slices.Chunk(files, protocol.MaxProgressFiles) {
			calls.Go(func() {
				if renamed, err := call(ctx, c, mountrpc.ReportProgress, &protocol.ProgressReport{Shard: shard, Files: batch}); err == nil {
					for _, progress := range renamed.Files {
						if reply, err := call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: progress.File}); err == nil {
							c.observeStat(reply.Location, reply.Snapshot.Stat)
						}
					}
				}
			})
		}
	}
	calls.Wait()
}
