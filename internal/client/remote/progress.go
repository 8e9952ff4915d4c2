package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// ProgressInterval is below half of the 2 s within which the mtime of a file with unsaved writes must advance.
const ProgressInterval = 750 * time.Millisecond

// SendProgress advances the mtime of files on all hosts. onRenamed gets the state of each one that has moved, possibly
// from several goroutines. It returns within ProgressInterval, and ignores failures: the next report supersedes this.
func (c *Client) SendProgress(files []protocol.FileProgress, onRenamed func(*protocol.FileReply)) {
	ctx, cancel := context.WithTimeout(c.ctx, ProgressInterval)
	defer cancel()
	filesByShard := map[statemachine.ShardID][]protocol.FileProgress{}
	for _, progress := range files {
		shard := progress.File.Location.Directory.Home()
		filesByShard[shard] = append(filesByShard[shard], progress)
	}
	var calls sync.WaitGroup
	for shard, files := range filesByShard {
		for batch := range slices.Chunk(files, protocol.MaxProgressFiles) {
			calls.Go(func() { c.sendReport(ctx, &protocol.ProgressReport{Shard: shard, Files: batch}, onRenamed) })
		}
	}
	calls.Wait()
}

func (c *Client) sendReport(ctx context.Context, report *protocol.ProgressReport, onRenamed func(*protocol.FileReply)) {
	renamed, err := Call(ctx, c, mountrpc.ReportProgress, report)
	if err != nil {
		return
	}
	for _, progress := range renamed.Files {
		if reply, err := Call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: progress.File}); err == nil {
			onRenamed(reply)
		}
	}
}
