package admin

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// restorer serves one restoreRequest.
type restorer struct {
	*Server
	request  *restoreRequest
	operator string

	mutex sync.Mutex
	reply restoreReply
}

func (s *Server) serveRestore(ctx context.Context, conn *rpc.Conn, request *restoreRequest) (*restoreReply, error) {
	r := &restorer{Server: s, request: request, operator: conn.Identity().Name}
	var versions, markers, files []bucket.Version
	var err error
	if request.IsSubtree {
		versions, err = r.selectPage(ctx)
	} else {
		versions, err = r.selectVersion(ctx, request.Key)
	}
	if err == nil && len(versions) > 0 && !request.HasAncestors {
		markers, err = r.selectDeletedAncestors(ctx, &versions[0])
	}
	for _, version := range versions {
		if strings.HasSuffix(version.Key, "/") {
			markers = append(markers, version)
		} else {
			files = append(files, version)
		}
	}
	// The markers go first, so that no file appears in a directory without its permissions.
	for _, batch := range [][]bucket.Version{markers, files} {
		if r.reply.FoundCount += len(batch); err == nil {
			err = runConcurrently(ctx, batch, r.restoreVersion)
		}
	}
	slices.SortFunc(r.reply.Keys, func(left, right RestoredKey) int { return strings.Compare(left.Key, right.Key) })
	return &r.reply, err
}

// isRequested is meaningful if it was false for every newer version of the key.
func (r *restorer) isRequested(version *bucket.Version) bool {
	return version.Version == r.request.Version || !version.LastModified.After(r.request.Time)
}

// selectVersion returns the requested version of key, or nothing if the key did not exist then.
func (r *restorer) selectVersion(ctx context.Context, key string) (selected []bucket.Version, err error) {
	err = r.Bucket.ScanHistory(ctx, key, func(version *bucket.Version) bool {
		if r.isRequested(version) && !version.IsDeleteMarker {
			selected = []bucket.Version{*version}
		}
		return !r.isRequested(version)
	})
	return selected, err
}

// selectPage is selectVersion for each key in one page of the subtree.
func (r *restorer) selectPage(ctx context.Context) (selected []bucket.Version, err error) {
	query := bucket.VersionsRequest{KeyMarker: r.request.After}
	if r.request.Key != "" {
		query.Prefix = r.request.Key + "/"
	}
	page, err := r.Bucket.ListVersions(ctx, query)
	if err != nil {
		return nil, err
	}
	var lastKey, decidedKey string
	for _, version := range page.Versions {
		if lastKey = version.Key; lastKey != decidedKey && r.isRequested(&version) {
			decidedKey, selected = lastKey, append(selected, version)
		}
	}
	if page.IsTruncated {
		if r.reply.Next = cmp.Or(lastKey, page.NextKeyMarker); r.reply.Next != decidedKey {
			var last []bucket.Version
			last, err = r.selectVersion(ctx, r.reply.Next)
			selected = append(selected, last...)
		}
	}
	return slices.DeleteFunc(selected, func(version bucket.Version) bool {
		return version.IsDeleteMarker || strings.HasPrefix(version.Key, keymap.ReservedPrefix)
	}), err
}

// selectDeletedAncestors returns the last marker of each directory above the requested key, if that
// marker was deleted after descendant was written.
func (r *restorer) selectDeletedAncestors(ctx context.Context, descendant *bucket.Version) (markers []bucket.Version, err error) {
	for index, character := range r.request.Key {
		if character == '/' && err == nil {
			err = r.Bucket.ScanHistory(ctx, r.request.Key[:index+1], func(version *bucket.Version) bool {
				if !version.IsDeleteMarker && !version.IsLatest {
					markers = append(markers, *version)
				}
				return version.IsDeleteMarker && !version.LastModified.Before(descendant.LastModified)
			})
		}
	}
	return markers, err
}

// restoreVersion records a failure in the reply, so that it stops no other key.
func (r *restorer) restoreVersion(ctx context.Context, version *bucket.Version) error {
	restored := RestoredKey{Key: version.Key, Version: version.Version, Time: version.LastModified, Size: version.Size}
	nonce := xxhash.Sum64String(string(version.Version)) // identifies the result of an earlier run
	if version.IsLatest {
		return nil
	}
	current, err := r.headCurrent(ctx, version.Key)
	isRestored := false
	if err == nil && current.Refusal == nil {
		isRestored, err = r.Syncer.IsOwnWrite(ctx, current, nonce, version.Size)
	}
	if isRestored {
		return nil
	}
	if err == nil {
		if restored.WasDeleted = current.Version == ""; !r.request.IsDryRun {
			err = r.copyVersion(ctx, version, current, nonce)
		}
	}
	if err != nil {
		restored.Failure = err.Error()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reply.Keys = append(r.reply.Keys, restored)
	return ctx.Err()
}

func (r *restorer) copyVersion(ctx context.Context, version *bucket.Version, current *bucket.Object, nonce uint64) error {
	source := &namespace.ExportSource{NeedsMetadata: true, Sync: namespace.EntrySync{Host: r.operator, Source: &version.ObjectRef}}
	if source.Snapshot.Stat.Size = version.Size; version.Size > 0 {
		source.Snapshot.Extents = model.Extents{{Length: version.Size, Object: &version.ObjectRef}}
	}
	owner, err := r.findAttributes(ctx, version)
	if err != nil {
		return err
	}
	if owner != nil && owner.Version != version.Version {
		if kind, attributes := owner.GetAttributes(model.Attributes{}); kind != model.KindSymlink {
			attributes.ModifyTime = version.LastModified.UnixNano()
			source.NeedsMetadata, source.Snapshot.Stat.Kind, source.Snapshot.Stat.Attributes = false, kind, attributes
		}
	}
	upload := engine.NewUpload(version.Key, source, nonce, current.Version)
	upload.Condition.ETag = current.ETag
	if _, err = r.Content.Upload(ctx, upload); err == nil {
		slog.Info("version restored", "audit", true, "path", version.Key, "version", version.Version, "operator", r.operator)
	}
	return err
}

// findAttributes returns the version that gave version its owner and mode, or nil. An object write
// without attributes keeps those of the file that it replaces.
func (r *restorer) findAttributes(ctx context.Context, version *bucket.Version) (found *bucket.Version, err error) {
	if err = r.fetchMetadata(ctx, version); err != nil || version.Metadata.HasAttributes() {
		return version, err
	}
	isOlder := false
	scanErr := r.Bucket.ScanHistory(ctx, version.Key, func(candidate *bucket.Version) bool {
		if !isOlder {
			isOlder = candidate.Version == version.Version
			return true
		}
		if err = r.fetchMetadata(ctx, candidate); candidate.Metadata.HasAttributes() {
			found = candidate
		}
		return err == nil && found == nil && !candidate.IsDeleteMarker
	})
	return found, cmp.Or(err, scanErr)
}
