package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var (
	importMethod = rpc.NewMethod[pathRequest, reconcile.ImportProgress](301, "admin.import_path")
	// syncMethod is open to hosts too, within their prefix.
	syncMethod = rpc.NewMethod[syncRequest, syncReply](302, "admin.sync_path")
)

// ImportPrefix returns once every key below the directory at path is imported. It calls
// reportProgress with the number of keys listed so far. If ctx ends, the import pauses.
func (c *Client) ImportPrefix(ctx context.Context, path string, reportProgress func(keyCount uint64)) error {
	var earlierCount, currentCount uint64
	for {
		progress, err := CallGateway(ctx, c, path, importMethod, &pathRequest{path})
		if err != nil {
			return err
		}
		if progress.KeyCount < currentCount {
			earlierCount += currentCount
		}
		currentCount = progress.KeyCount
		if reportProgress(earlierCount + currentCount); progress.IsDone {
			return nil
		}
	}
}

// AwaitAgreement returns once both sides have every change at or below path that preceded the call.
func (c *Client) AwaitAgreement(ctx context.Context, path string) error {
	causeByStuckKey, err := c.SyncPath(ctx, path, nil)
	if len(causeByStuckKey) > 0 {
		return fmt.Errorf("%s (stuck keys: %d)", slices.Min(slices.Collect(maps.Values(causeByStuckKey))),
			len(causeByStuckKey))
	}
	return err
}

// SyncPath is AwaitAgreement for the keys that are not in the result, which includes skipped.
func (c *Client) SyncPath(
	ctx context.Context, path string, skipped map[string]string,
) (causeByStuckKey map[string]string, err error) {
	reply, err := CallGateway(ctx, c, path, syncMethod, &syncRequest{path, skipped})
	if err != nil {
		return nil, err
	}
	return reply.CauseByStuckKey, nil
}

func (s *Server) serveImport(
	ctx context.Context, _ *rpc.Conn, request *pathRequest,
) (*reconcile.ImportProgress, error) {
	names, err := parsePath(request.Path)
	if err != nil {
		return nil, err
	}
	return s.Syncer.PollPathImport(ctx, names)
}

func (s *Server) serveSync(ctx context.Context, conn *rpc.Conn, request *syncRequest) (*syncReply, error) {
	names, err := parsePath(request.Path)
	origin := namespace.Origin{Host: conn.Identity().Name, Prefix: conn.Identity().Prefix}
	if err := cmp.Or(err, origin.CheckPrefix(keymap.DecodePrefix(names))); err != nil {
		return nil, err
	}
	causeByStuckKey, err := s.Syncer.SyncPath(ctx, names, request.CauseByStuckKey)
	if status.Is(err, status.Unavailable) && ctx.Err() == nil { // the caller's router would retry without end
		err = status.Errorf(status.Internal, "%v", err)
	}
	return &syncReply{causeByStuckKey}, err
}
