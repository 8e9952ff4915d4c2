package admin

import (
	"context"
	"log/slog"
	"path"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/versions"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A retained copy has no state in the cluster, so a gateway asks the bucket about it.

var (
	listRetainedMethod = rpc.NewMethod[retainedListRequest, versions.RetainedPage](1023, "admin.list_retained_copies")
	retainedCopyMethod = rpc.NewMethod[retainedCopyRequest, versions.RetainedCopy](1024, "admin.retained_copy")
)

func (s *Server) registerRetainedCopies() {
	rpc.Handle(s.Node.Mux(), listRetainedMethod, readerRoles, s.serveRetainedList)
	rpc.Handle(s.Node.Mux(), retainedCopyMethod, readerRoles, s.serveRetainedCopy)
}

// ListAllCopies is ListConflicts with up to retainedLimit retained copies, the first by their keys, of the file at
// root or of those below it. root need not exist any more. isTruncated means that there are more.
// fileLimit is that of versions.ListRetainedCopies.
func (c *Client) ListAllCopies(
	ctx context.Context, root string, retainedLimit, fileLimit int,
) (copies []Conflict, isTruncated bool, err error) {
	if retainedLimit < 0 {
		return nil, false, status.Errorf(status.InvalidArgument, "--retained-limit %d is negative", retainedLimit)
	}
	copies, err = c.ListConflicts(ctx, root)
	if retainedLimit == 0 || err != nil && !status.Is(err, status.NotFound) {
		return copies, false, err
	}
	retained, hasOmitted, retainedErr := c.listRetainedCopies(ctx, root, retainedLimit+1, fileLimit)
	if retainedErr != nil {
		return nil, false, status.Errorf(status.GetCode(retainedErr),
			"list the retained copies, which --retained-limit 0 omits: %v", retainedErr)
	}
	if len(retained) > 0 {
		err = nil
	}
	copies = append(copies, retained[:min(len(retained), retainedLimit)]...)
	slices.SortStableFunc(copies, func(left, right Conflict) int { return right.Time.Compare(left.Time) })
	return copies, hasOmitted || len(retained) > retainedLimit, err
}

// listRetainedCopies stops after the page that reaches minCount.
func (c *Client) listRetainedCopies(
	ctx context.Context, root string, minCount, fileLimit int,
) (copies []Conflict, hasOmitted bool, err error) {
	key, err := ParseKey(root)
	if err != nil {
		return nil, false, err
	}
	sources := []string{key, key + "/"}
	if key == "" {
		sources = sources[:1]
	}
	for _, source := range sources {
		request := &retainedListRequest{Source: source, FileLimit: fileLimit}
		for hasMore := true; hasMore && len(copies) < minCount; {
			page, err := CallGateway(ctx, c, key, listRetainedMethod, request)
			if err != nil {
				return nil, false, err
			}
			hasOmitted = hasOmitted || page.OmittedCount > 0
			for _, retained := range page.Copies {
				copies = append(copies, describeRetainedCopy(&retained))
			}
			request.Cursor, hasMore = page.Cursor, page.Cursor != ""
		}
	}
	return copies, hasOmitted, nil
}

func describeRetainedCopy(retained *versions.RetainedCopy) Conflict {
	prefix, component := keymap.SplitKey(retained.SourceKey)
	return Conflict{
		Kind: KindRetained, Path: retained.Key,
		OriginalPath: EncodeEntryPath(prefix + keymap.EncodeFileName(component)),
		Host:         retained.Host, Cause: retained.Cause, Time: retained.Time.UTC(), Size: retained.Size,
	}
}

// getRetainedKey returns the key that copyPath names, if that is below the prefix of retained copies.
func getRetainedKey(copyPath string) (key string, isRetained bool) {
	key = strings.TrimPrefix(copyPath, "/")
	return key, keymap.IsRetainedKey(key)
}

// getHistoryPath returns the path at which a mount shows the retained copy c.
func (c *Conflict) getHistoryPath() string {
	directory, name := path.Split(c.OriginalPath)
	return path.Join(directory, protocol.VersionsDirectoryName, name, path.Base(c.Path))
}

func (c *Client) getRetainedCopy(ctx context.Context, key string) (*ConflictDetails, error) {
	retained, err := CallGateway(ctx, c, key, retainedCopyMethod, &retainedCopyRequest{Key: key})
	if err != nil {
		return nil, err
	}
	details := &ConflictDetails{Conflict: describeRetainedCopy(retained)}
	details.HistoryPath = details.getHistoryPath()
	details.Current, err = c.InspectPath(ctx, details.OriginalPath)
	return details, err
}

func (c *Client) resolveRetainedCopy(ctx context.Context, key string, keep Side) (*Resolution, error) {
	request := &retainedCopyRequest{Key: key, Deletes: keep == KeepCurrent}
	retained, err := CallGateway(ctx, c, key, retainedCopyMethod, request)
	if err != nil {
		return nil, err
	}
	if !request.Deletes {
		return nil, status.Errorf(status.InvalidArgument,
			"--keep %s does not apply to a retained copy: cp %q on a mount",
			keep, new(describeRetainedCopy(retained)).getHistoryPath())
	}
	return &Resolution{}, nil
}

func (s *Server) serveRetainedList(
	ctx context.Context, _ *rpc.Conn, request *retainedListRequest,
) (*versions.RetainedPage, error) {
	return versions.ListRetainedCopies(ctx, s.Bucket, request.Source, request.Cursor, request.FileLimit)
}

// serveRetainedCopy deletes a copy with a delete marker, so its content stays in the version history.
func (s *Server) serveRetainedCopy(
	ctx context.Context, conn *rpc.Conn, request *retainedCopyRequest,
) (*versions.RetainedCopy, error) {
	if request.Deletes && conn.Identity().Role&AllowedRoles == 0 {
		return nil, status.Errorf(status.PermissionDenied,
			"a certificate with role %s may not delete a retained copy", conn.Identity().Role)
	}
	retained, err := versions.FindRetainedCopy(ctx, s.Bucket, request.Key)
	if err != nil || !request.Deletes {
		return retained, err
	}
	_, err = s.Bucket.Delete(ctx, request.Key, bucket.Condition{Unconditional: true})
	if err != nil {
		return nil, err
	}
	slog.Info("retained copy deleted", "audit", true, "key", request.Key, "operator", conn.Identity().Name)
	return retained, nil
}
