package admin

import (
	"bytes"
	"context"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/bucketsync"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const removalPollInterval = 10 * time.Millisecond

// comparisonBudget bounds the bytes that this process compares at a time.
var comparisonBudget = semaphore.NewWeighted(32 << 20)

// IsAgreed reports whether readers of the two sides get the same saved content.
func (s State) IsAgreed() bool {
	return s == StateSynchronized || s == StateAbsent || s == StateUnsaved || s == StateNotImported
}

func (s *Server) serveInspectPath(ctx context.Context, _ *rpc.Conn, request *pathRequest) (*PathStatus, error) {
	key, err := ParseKey(request.Path)
	if err != nil {
		return nil, err
	}
	if key == "" {
		return s.inspectDirectory(ctx, "")
	}
	if !IsAliasPath(request.Path) {
		if _, isDirectory, err := s.findDirectory(ctx, key+"/"); err != nil {
			return nil, err
		} else if isDirectory {
			return s.inspectDirectory(ctx, key+"/")
		}
	}
	result, err := s.inspectKey(ctx, key, false)
	if err != nil || result.Inode != 0 || IsAliasPath(request.Path) {
		return result, err
	}
	if directory, err := s.inspectDirectory(ctx, key+"/"); err != nil || directory.State != StateAbsent {
		return directory, err
	}
	return result, nil
}

// IsAliasPath reports whether filePath names only an object, and not the directory with the same key.
func IsAliasPath(filePath string) bool { return keymap.IsAlias(path.Clean(filePath)) }

func (s *Server) getRecord(ctx context.Context, key string) (*keytable.RecordReply, error) {
	return keytable.GetRecord.Call(ctx, s.Node, keytable.GetShard(key, s.Node.ShardCount()), &keytable.KeyQuery{Key: key})
}

func (s *Server) serveInspectKey(ctx context.Context, _ *rpc.Conn, request *inspectRequest) (*PathStatus, error) {
	return s.inspectKey(ctx, request.Key, request.CompareContent)
}

// findDirectory returns the directory of prefix or, if there is none, its nearest ancestor.
func (s *Server) findDirectory(
	ctx context.Context, prefix string,
) (directory *namespace.Directory, isExact bool, err error) {
	for {
		id, depth, err := s.Resolver.Resolve(ctx, prefix)
		if err != nil {
			return nil, false, err
		}
		query := &namespace.DirectoryQuery{}
		query.Request.Directory = id
		if directory, err := namespace.GetDirectory.Call(ctx, s.Node, id.Home(), query); !status.Is(err, status.Stale) {
			return directory, depth == len(keymap.EncodePrefix(prefix)), err
		}
		if err := clock.Sleep(ctx, removalPollInterval); err != nil {
			return nil, false, err
		}
	}
}

// findFile returns the file or symlink of a key's last component under either of its names, or nil.
func (s *Server) findFile(ctx context.Context, directory model.InodeID, component string) (*namespace.Entry, error) {
	for _, name := range []string{keymap.EncodeFileName(component), keymap.EncodeAlias(component)} {
		entry, err := namespace.GetEntry.Call(ctx, s.Node, directory.Home(),
			&model.Location{Directory: directory, Name: name})
		switch status.GetCode(err) {
		case status.OK:
			if entry.Stat.Kind != model.KindDirectory {
				return entry, nil
			}
		case status.NotFound, status.Unlisted, status.Stale:
		default:
			return nil, err
		}
	}
	return nil, nil
}

// FindKey returns the result of findDirectory for the prefix of key, and the entry of key or nil.
func (s *Server) FindKey(
	ctx context.Context, key string,
) (directory *namespace.Directory, entry *namespace.Entry, err error) {
	prefix, component := keymap.SplitKey(key)
	directory, isExact, err := s.findDirectory(ctx, prefix)
	if err == nil && isExact {
		entry, err = s.findFile(ctx, directory.ID, component)
	}
	return directory, entry, err
}

// inspectKey compares the entry at the path of key with the key's current version. It changes neither.
func (s *Server) inspectKey(ctx context.Context, key string, compareContent bool) (*PathStatus, error) {
	prefix, component := keymap.SplitKey(key)
	directory, entry, err := s.FindKey(ctx, key)
	if err != nil {
		return nil, err
	}
	object, err := s.HeadCurrent(ctx, key)
	if err != nil {
		return nil, err
	}
	result := &PathStatus{Key: key, State: StateAbsent, BucketVersion: object.Version}
	switch {
	case entry != nil:
		describeFile(result, entry, object)
		if result.State == StateSynchronized && compareContent {
			result.State, err = s.compareContent(ctx, entry.Extents, &object.ObjectRef)
			return result, err
		}
	case component == "" && object.Size == 0:
		return s.inspectDirectory(ctx, prefix)
	case object.Version != "":
		result.Size = object.Size
		result.State, err = s.classifyKeyWithoutEntry(ctx, directory, &object.ObjectRef)
		return result, err
	}
	return result, nil
}

// HeadCurrent returns the current version of key, or the zero Object.
func (s *Server) HeadCurrent(ctx context.Context, key string) (*bucket.Object, error) {
	object, err := s.Bucket.Head(ctx, key, "")
	if status.Is(err, status.NotFound) {
		return &bucket.Object{}, nil
	}
	return object, err
}

func describeFile(result *PathStatus, entry *namespace.Entry, object *bucket.Object) {
	result.Inode, result.Change, result.Size = entry.Stat.Inode, entry.Change, entry.Stat.Size
	source := entry.Sync.Source
	if source != nil {
		result.FileVersion = source.Version
	}
	switch {
	case entry.Unsaved:
		result.State = StateUnsaved
	case source == nil || !entry.Sync.HasExported(source.Key, entry.Change):
		result.State = StateExporting
	case source.Key != result.Key:
		result.State = StateMoving
	case source.Version != object.Version:
		result.State = StateImporting
	case entry.Stat.Size != object.Size:
		result.State = StateCorrupt
	default:
		result.State = StateSynchronized
	}
}

// classifyKeyWithoutEntry takes the result of findDirectory for the object's prefix.
func (s *Server) classifyKeyWithoutEntry(
	ctx context.Context, directory *namespace.Directory, object *model.ObjectRef,
) (State, error) {
	reply, err := s.getRecord(ctx, object.Key)
	switch {
	case err != nil:
		return "", err
	case reply.Record.Base.ETag == object.ETag:
		return StateDeleting, nil
	case directory.Listed:
		return StateImporting, nil
	}
	return StateNotImported, nil
}

// inspectDirectory compares only the existence of the directory and of keys with prefix.
func (s *Server) inspectDirectory(ctx context.Context, prefix string) (*PathStatus, error) {
	directory, isExact, err := s.findDirectory(ctx, prefix)
	if err != nil {
		return nil, err
	}
	page, err := s.listNonEmptyPage(ctx, bucket.ListRequest{Prefix: prefix, Limit: 1})
	if err != nil {
		return nil, err
	}
	result := &PathStatus{Key: prefix, IsDirectory: true, State: StateAbsent}
	hasKeys := len(page.Versions) > 0
	switch {
	case isExact && (hasKeys || prefix == ""):
		result.Inode, result.State = directory.ID, StateSynchronized
	case isExact:
		// A directory with entries reaches the bucket with them; only an empty one needs a marker.
		var summaries *bucketsync.EntrySummaries
		summaries, err = bucketsync.ListSummaries.Call(ctx, s.Node, directory.ID.Home(),
			&bucketsync.SummaryQuery{Directory: directory.ID, Limit: 1})
		if result.Inode, result.State = directory.ID, StateExporting; err == nil && len(summaries.Entries) > 0 {
			result.State = StateUnsaved
		}
	case hasKeys:
		result.State, err = s.classifyKeyWithoutEntry(ctx, directory, &page.Versions[0].ObjectRef)
	}
	return result, engine.IgnoreStale(err)
}

// listNonEmptyPage skips the empty pages that a long run of delete markers causes.
func (s *Server) listNonEmptyPage(ctx context.Context, request bucket.ListRequest) (*bucket.Page, error) {
	for {
		page, err := s.Bucket.List(ctx, request)
		if err != nil || !page.IsTruncated || len(page.Versions)+len(page.Prefixes) > 0 {
			return page, err
		}
		request.ContinuationToken = page.NextContinuationToken
	}
}

// compareContent reads extents as a mount would, and object directly from the bucket.
func (s *Server) compareContent(ctx context.Context, extents model.Extents, object *model.ObjectRef) (State, error) {
	for start := uint64(0); start < object.Size; start += chunkref.MaxSize {
		isEqual, err := s.CompareRange(ctx, extents, object, start, min(start+chunkref.MaxSize, object.Size))
		switch {
		case status.Is(err, status.Archived): // neither side can read it
			return StateSynchronized, nil
		case status.Is(err, status.DataLoss):
			return StateUnreadable, nil
		case IsKeyRefused(err):
			return StateRefused, nil
		case !isEqual:
			return StateCorrupt, err
		}
	}
	return StateSynchronized, nil
}

func (s *Server) CompareRange(
	ctx context.Context, extents model.Extents, object *model.ObjectRef, start, end uint64,
) (bool, error) {
	if err := comparisonBudget.Acquire(ctx, int64(end-start)); err != nil {
		return false, err
	}
	defer comparisonBudget.Release(int64(end - start))
	expected := make([]byte, end-start)
	if err := s.Bucket.ReadRange(ctx, object, start, expected); err != nil {
		return false, err
	}
	actual, err := s.Content.ReadRange(ctx, extents, start, end)
	return err == nil && bytes.Equal(expected, bytes.Join(actual, nil)), err
}

// IsKeyRefused reports whether err is an answer of the store that a retry would not change.
func IsKeyRefused(err error) bool {
	return slices.Contains([]status.Code{
		status.PermissionDenied, status.Archived, status.InvalidArgument, status.Unsupported,
	}, status.GetCode(err))
}
