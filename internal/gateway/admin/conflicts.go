package admin

import (
	"cmp"
	"context"
	"log/slog"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const maxResolveAttemptCount = 5

// lastConflictMark matches all of a name that was too short for the mark.
var lastConflictMark = regexp.MustCompile(`(?s)^(.*)\.conflict-|^(.+)`)

// The values of Conflict.Kind.
const (
	KindConflict = "conflict"
	KindRetained = "retained"
)

// Conflict is an unresolved conflict copy, or a retained copy.
type Conflict struct {
	Kind string `json:"kind"`
	// Path is the key of a retained copy.
	Path string `json:"path"`
	// OriginalPath is the name that was contested, in the directory that the copy is in now.
	OriginalPath string    `json:"original_path"`
	Host         string    `json:"host"`
	Cause        string    `json:"cause"`
	Time         time.Time `json:"time"`
	Size         uint64    `json:"size"`

	location model.Location
}

// ConflictDetails is a Conflict with the state of its two files.
type ConflictDetails struct {
	Conflict
	// A conflict copy has Copy, and a retained one HistoryPath, at which mounts show it.
	Copy        *PathStatus `json:"copy,omitempty"`
	HistoryPath string      `json:"history_path,omitempty"`
	Current     *PathStatus `json:"current"`
}

// ListConflicts returns the conflict copies at or below root, and those of the file at root, newest first.
func (c *Client) ListConflicts(ctx context.Context, root string) ([]Conflict, error) {
	names, err := parsePath(root)
	if err != nil {
		return nil, err
	}
	pathPrefix := strings.Join(append(names, ""), "/")
	paths := &pathUpdater{caller: c.Caller}
	conflicts, err := collectFromShards(ctx, c.Caller,
		func(ctx context.Context, shardID statemachine.ShardID) (conflicts []Conflict, err error) {
			var after model.Location
			for hasMore := true; hasMore; {
				page, err := namespace.ListConflicts.Call(ctx, c.Caller, shardID, new(after))
				if err != nil {
					return nil, err
				}
				for _, info := range page.Conflicts {
					if err := paths.updatePath(ctx, info.File.Location.Directory, &info.Path); err != nil {
						return nil, err
					}
					conflict := describeConflict(info)
					isCopyOfRoot := conflict.OriginalPath+"/" == pathPrefix && conflict.Cause != namespace.CauseLostDirectory
					if isCopyOfRoot || strings.HasPrefix(conflict.Path+"/", pathPrefix) {
						conflicts = append(conflicts, conflict)
					}
					after = info.File.Location
				}
				hasMore = page.More
			}
			return conflicts, nil
		})
	if err == nil && len(conflicts) == 0 && len(names) > 0 {
		_, err = c.inspectExistingPath(ctx, root)
	}
	slices.SortStableFunc(conflicts, func(left, right Conflict) int { return right.Time.Compare(left.Time) })
	return conflicts, err
}

func describeConflict(info namespace.ConflictInfo) Conflict {
	copyPath := EncodeEntryPath(info.Path)
	return Conflict{
		Kind: KindConflict, Path: copyPath,
		OriginalPath: path.Join(path.Dir(copyPath), path.Base(info.Conflict.OriginalPath)),
		Host:         info.Conflict.Host, Cause: info.Conflict.Cause, Time: time.Unix(0, info.Conflict.Time).UTC(),
		Size: info.Size, location: info.File.Location,
	}
}

func (c *Client) findConflict(ctx context.Context, copyPath string) (*Conflict, error) {
	conflicts, err := c.ListConflicts(ctx, copyPath)
	if err != nil && !status.Is(err, status.NotFound) {
		return nil, err
	}
	expectedPath := path.Clean("/" + copyPath)
	conflicts = slices.DeleteFunc(conflicts, func(other Conflict) bool { return "/"+other.Path != expectedPath })
	if len(conflicts) != 1 {
		return nil, status.Errorf(status.NotFound, "%q is not a conflict copy; see duplexfs conflicts list", copyPath)
	}
	return &conflicts[0], nil
}

// GetConflict describes the conflict copy or retained copy at copyPath.
func (c *Client) GetConflict(ctx context.Context, copyPath string) (*ConflictDetails, error) {
	key, isRetained := getRetainedKey(copyPath)
	if isRetained {
		return c.getRetainedCopy(ctx, key)
	}
	conflict, err := c.findConflict(ctx, copyPath)
	if err != nil {
		return nil, err
	}
	details := &ConflictDetails{Conflict: *conflict}
	if details.Copy, err = c.InspectPath(ctx, conflict.Path); err != nil {
		return nil, err
	}
	details.Current, err = c.InspectPath(ctx, conflict.OriginalPath)
	return details, err
}

// ResolveConflict keeps one side or both. name is the copy's new name under KeepBoth; the default
// is its name with ".kept-" in place of ".conflict-".
func (c *Client) ResolveConflict(ctx context.Context, copyPath string, keep Side, name string) (*Resolution, error) {
	err := ValidateSide(keep, KindConflict)
	if err != nil {
		return nil, err
	}
	if name != "" && keep != KeepBoth {
		return nil, status.Errorf(status.InvalidArgument, "--name needs --keep both")
	}
	key, isRetained := getRetainedKey(copyPath)
	if isRetained {
		return c.resolveRetainedCopy(ctx, key, keep)
	}
	conflict, err := c.findConflict(ctx, copyPath)
	if err != nil {
		return nil, err
	}
	return c.resolveConflictCopy(ctx, conflict, keep, name)
}

func (c *Client) resolveConflictCopy(
	ctx context.Context, conflict *Conflict, keep Side, name string,
) (*Resolution, error) {
	switch keep {
	case KeepCopy:
		if conflict.Cause == namespace.CauseLostDirectory {
			return nil, status.Errorf(status.InvalidArgument,
				"%q is from another directory, so %q is not its original; use --keep both, or move it on a mount",
				conflict.Path, conflict.OriginalPath)
		}
		name = path.Base(conflict.OriginalPath)
	case KeepBoth:
		name = cmp.Or(name, lastConflictMark.ReplaceAllString(conflict.location.Name, "$1$2.kept-"))
	}
	// Exporting both files first leaves the discarded one in the bucket's version history.
	for attempt := 1; ; attempt++ {
		for _, filePath := range []string{conflict.Path, conflict.OriginalPath} {
			if err := c.AwaitAgreement(ctx, filePath); err != nil {
				return nil, err
			}
		}
		resolution, err := CallGateway(ctx, c, conflict.Path, resolveMethod, &resolveRequest{
			conflict.Path, conflict.location, keep, name,
		})
		if !status.Is(err, status.WouldBlock) || attempt == maxResolveAttemptCount {
			return resolution, err
		}
	}
}

// serveResolve acts as a host with a lease of its own, so that every rule of a mount's rename or unlink applies.
func (s *Server) serveResolve(ctx context.Context, conn *rpc.Conn, request *resolveRequest) (*Resolution, error) {
	router, shardID := s.Node.Router(), request.Location.Directory.Home()
	lease, err := membership.CallShard(ctx, router, shardID, mountrpc.AcquireLease,
		&protocol.AcquireLeaseRequest{Shard: shardID})
	if err != nil {
		return nil, err
	}
	defer func() { // a lease that is not released expires
		_, _ = membership.CallShard(ctx, router, shardID, mountrpc.ReleaseLease, &protocol.LeaseRequest{Epoch: lease.Epoch})
	}()
	id := model.RequestID{Epoch: lease.Epoch, Sequence: 1}
	resolution := &Resolution{}
	if request.Keep == KeepCopy {
		err = s.copyOriginalPermissions(ctx, id, request)
		id.Sequence++
	}
	if err != nil {
		return nil, err
	}
	if request.Keep == KeepCurrent {
		_, err = membership.CallShard(ctx, router, shardID, mountrpc.Remove, &protocol.RemoveRequest{
			ID: id, Location: request.Location, RequiresExport: true,
		})
	} else {
		var reply *protocol.FileReply
		reply, err = membership.CallShard(ctx, router, shardID, mountrpc.Rename, &protocol.RenameRequest{
			ID: id, Source: request.Location, Target: model.Location{Directory: request.Location.Directory, Name: request.Name},
			NoReplace:      request.Keep == KeepBoth,
			RequiresExport: true,
		})
		if err == nil && reply.Outcome == protocol.OutcomeConflict {
			err = status.Errorf(status.Stale, "%q changed meanwhile; the conflict copy is now %q", request.Name,
				reply.Location.Name)
		}
		resolution.Path = path.Join(path.Dir(request.Path), request.Name)
	}
	if err != nil {
		return nil, err
	}
	slog.Info("conflict resolved", "audit", true, "path", request.Path, "keep", request.Keep, "new_path", resolution.Path,
		"operator", conn.Identity().Name)
	return resolution, nil
}
