package client

import (
	"context"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// PreparedOpen is the revision that a lookup has chosen for the open of the same system call.
type PreparedOpen struct {
	snapshot *model.Snapshot
	// sequence is that of the newest lock grant before the revision was chosen.
	sequence uint64
}

// GetStat describes the revision.
func (p *PreparedOpen) GetStat() model.Stat { return p.snapshot.Stat }

// PrepareOpen chooses the revision for an open with options whose lookup has found lookedUp at location, so that
// the kernel can be given its size. It returns nil if that depends on unsaved changes, or after an error, which
// the open then reports.
func (c *Client) PrepareOpen(location model.Location, lookedUp *model.Snapshot, options OpenOptions) *PreparedOpen {
	prepared, newest := &PreparedOpen{lookedUp, c.guards.sequence.Load()}, lookedUp.Stat.Revision
	if file := c.findFile(lookedUp.Stat.Inode); file != nil {
		file.mutex.Lock()
		newest = file.Newest.Revision
		hasVisibleChanges := slices.ContainsFunc(file.handles, func(other *Handle) bool {
			return other.state.IsVisible() || other.isUnsavedAppender() || other.isClosing()
		})
		file.mutex.Unlock()
		if hasVisibleChanges {
			return nil
		}
	}
	if options.Write {
		prepared.snapshot = c.takeCheckedSnapshot(options.Thread, &lookedUp.Stat)
	}
	if prepared.snapshot == nil || prepared.snapshot.Stat.Revision < newest {
		reply, err := c.fetchForOpen(c.getContext(), model.FileRef{Location: location, Inode: lookedUp.Stat.Inode}, options)
		if err != nil || reply.Location != location {
			return nil
		}
		prepared.snapshot = &reply.Snapshot
	}
	return prepared
}

// fetchForOpen returns the revision from which an open with options starts.
func (c *Client) fetchForOpen(ctx context.Context, ref model.FileRef, options OpenOptions) (*protocol.FileReply, error) {
	request := &protocol.GetFileRequest{File: ref, Content: true, CheckBucket: options.Write || c.config.Strict}
	if options.Write && !options.Truncate {
		request.Holder = c.terms.Epoch
	}
	reply, err := call(ctx, c, mountrpc.GetFile, request)
	if err == nil {
		c.recordHolds(ctx, request.Holder, reply.Snapshot.Extents)
	}
	return reply, err
}
