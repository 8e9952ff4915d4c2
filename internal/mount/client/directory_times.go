package client

import (
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
)

// entryChangeTimeout bounds how long an unavailable home shard delays the stat of its directory.
const entryChangeTimeout = 5 * time.Second

// FetchEntryChangeTime returns the time of the last change of the entries of directory, which the cached attributes can lack.
// It returns 0 if the gateways do not answer, or if a later change has set the attributes and recalled them.
func (c *Client) FetchEntryChangeTime(directory model.FileRef) int64 {
	ctx, cancel := context.WithTimeout(c.getContext(), entryChangeTimeout)
	defer cancel()
	reply, err := call(ctx, c, mountrpc.GetFile, &protocol.GetFileRequest{File: directory, IncludesEntryChanges: true})
	if err != nil || reply.Snapshot.Stat.Attributes.ModifyTime != reply.Snapshot.Stat.ChangeTime {
		return 0
	}
	return reply.Snapshot.Stat.ChangeTime
}
