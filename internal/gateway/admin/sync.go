package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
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
	return cmp.Or(newStuckKeysError(causeByStuckKey), err)
}

// AwaitSavedData is AwaitAgreement that also fails if durable writes at or below path stay unpublished. isAbsent means
// that neither side has path.
func (c *Client) AwaitSavedData(ctx context.Context, path string) (isAbsent bool, err error) {
	reply, err := CallGateway(ctx, c, path, syncMethod, &syncRequest{Path: path, IsFromOperator: true})
	if err != nil {
		return false, err
	}
	err = newStuckKeysError(reply.CauseByStuckKey)
	if len(reply.Drafts) > 0 {
		err = errors.Join(err, newUnpublishedError(reply.Drafts))
	}
	return reply.IsAbsent, err
}

// newStuckKeysError returns nil if causeByStuckKey is empty.
func newStuckKeysError(causeByStuckKey map[string]string) error {
	if len(causeByStuckKey) == 0 {
		return nil
	}
	return fmt.Errorf("%s (stuck keys: %d)", slices.Min(slices.Collect(maps.Values(causeByStuckKey))),
		len(causeByStuckKey))
}

// SyncPath is AwaitAgreement for the keys that are not in the result, which includes skipped.
func (c *Client) SyncPath(
	ctx context.Context, path string, skipped map[string]string,
) (causeByStuckKey map[string]string, err error) {
	reply, err := CallGateway(ctx, c, path, syncMethod, &syncRequest{Path: path, CauseByStuckKey: skipped})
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
	reply := &syncReply{}
	if request.IsFromOperator {
		err = s.syncSavedData(ctx, request.Path, names, reply)
	} else {
		reply.CauseByStuckKey, err = s.Syncer.SyncPath(ctx, names, request.CauseByStuckKey)
	}
	if status.Is(err, status.Unavailable) && ctx.Err() == nil { // the caller's router would retry without end
		err = status.Errorf(status.Internal, "%v", err)
	}
	return reply, err
}

// syncSavedData sets every field of reply. names are those of path.
func (s *Server) syncSavedData(ctx context.Context, path string, names []string, reply *syncReply) error {
	client := NewClient(s.Node.Router())
	drafts, err := client.listDrafts(ctx, path, nil)
	if err == nil {
		drafts, err = client.awaitPublication(ctx, drafts, clock.Now()+publicationTimeout, nil)
	}
	if err == nil {
		reply.CauseByStuckKey, err = s.Syncer.SyncPath(ctx, names, nil)
	}
	if err != nil {
		return err
	}
	for _, draft := range drafts[:min(len(drafts), maxUnpublishedFileCount)] {
		reply.Drafts = append(reply.Drafts, draft.describeFile())
	}
	reply.IsAbsent, err = s.isAbsent(ctx, names)
	return err
}

// isAbsent reads only the file side, which SyncPath has made current.
func (s *Server) isAbsent(ctx context.Context, names []string) (bool, error) {
	prefix := keymap.DecodePrefix(names)
	_, isDirectory, err := s.findDirectory(ctx, prefix)
	if err != nil || isDirectory {
		return false, err
	}
	_, entry, err := s.FindKey(ctx, prefix[:len(prefix)-1])
	return entry == nil, err
}
