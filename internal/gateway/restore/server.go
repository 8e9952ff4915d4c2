package restore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// restorer serves one restoreRequest.
type restorer struct {
	*Server
	request  *restoreRequest
	operator string

	markerVersionsByPrefix, replacedMarkersByPrefix sync.Map
	// survivalByDelete caches hasKeyThroughout for each markerDelete.
	survivalByDelete sync.Map

	mutex sync.Mutex
	reply restoreReply
}

// restoreConcurrency keys, of about six requests in sequence each, stay below the writes that S3 allows on one prefix.
const restoreConcurrency = 128

// restoreRetryDuration is how long a key is retried while the store throttles or does not answer.
const restoreRetryDuration = 15 * time.Second

// Server restores the pages of keys that Run requests.
type Server struct{ *admin.Server }

// Register adds the handler of s to its node.
func (s *Server) Register() {
	rpc.Handle(s.Node.Mux(), restoreMethod, admin.AllowedRoles, s.serveRestore)
}

func (s *Server) serveRestore(ctx context.Context, conn *rpc.Conn, request *restoreRequest) (*restoreReply, error) {
	ctx = bucket.WithPermissionRecords(ctx)
	r := &restorer{Server: s, request: request, operator: conn.Identity().Name}
	if request.SelectsRemovedDirectories {
		return &r.reply, r.restoreRemovedDirectories(ctx)
	}
	var versions []bucket.Version
	var changedPrefixes []string
	var err error
	if request.IsSubtree {
		versions, changedPrefixes, err = r.selectPage(ctx)
	} else {
		versions, err = r.selectVersion(ctx, request.Key)
	}
	if err == nil && request.IsSubtree && request.Key == "" && len(versions) > 0 {
		err = r.restoreRoot(ctx)
	}
	if r.reply.FoundCount = len(versions); err == nil {
		err = r.restoreDirectories(ctx, versions)
	}
	if err == nil {
		err = admin.RunConcurrently(ctx, changedPrefixes, r.restoreChangedDirectory)
	}
	if err == nil {
		files := slices.DeleteFunc(versions, func(version bucket.Version) bool { return strings.HasSuffix(version.Key, "/") })
		err = admin.RunWithLimit(ctx, files, restoreConcurrency, r.restoreSelected)
	}
	slices.SortFunc(r.reply.Keys, func(left, right RestoredKey) int { return strings.Compare(left.Key, right.Key) })
	return &r.reply, err
}

func (r *restorer) restoreSelected(ctx context.Context, version *bucket.Version) error {
	if isReported := r.restoreVersion(ctx, version); !isReported {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.reply.UnchangedCount++
	}
	return ctx.Err()
}

func (r *restorer) restoreVersion(ctx context.Context, version *bucket.Version) (isReported bool) {
	described := RestoredKey{Key: version.Key, Version: version.Version, Time: version.LastModified, Size: version.Size}
	return r.changeKey(ctx, described, func(restored *RestoredKey) (isChanged bool, err error) {
		if version.IsLatest {
			return false, nil
		}
		if version.Version == bucket.ReplacedMarkerVersion {
			return r.restoreReplacedMarker(ctx, version, restored)
		}
		history, err := r.listVersionsSince(ctx, version)
		if err == nil {
			history, err = r.skipBuriedUpload(ctx, history)
		}
		if err != nil {
			return false, err
		}
		selected := &history[len(history)-1]
		restored.Version, restored.Time, restored.Size = selected.Version, selected.LastModified, selected.Size
		if isRestored, err := r.isRestored(ctx, history); err != nil || isRestored {
			return false, err
		}
		if restored.WasDeleted = history[0].IsDeleteMarker; r.request.IsDryRun {
			return true, nil
		}
		return true, r.copyVersion(ctx, history)
	})
}

// changeKey runs the idempotent function change. It records a failure in the reply, so that it stops no other key.
func (r *restorer) changeKey(
	ctx context.Context, restored RestoredKey, change func(*RestoredKey) (isChanged bool, err error),
) (isReported bool) {
	err := r.checkAncestors(restored.Key)
	if cause := r.request.CauseByStuckKey[restored.Key]; cause != "" {
		err = errors.New(cause)
	} else if err == nil {
		for deadline, delay := clock.Now()+restoreRetryDuration, 50*time.Millisecond; ; delay = min(2*delay, 2*time.Second) {
			var isChanged bool
			isChanged, err = change(&restored)
			if isReported = isReported || isChanged; !bucket.IsTransient(err) || clock.Now() > deadline ||
				clock.Sleep(ctx, delay) != nil {
				break
			}
		}
	}
	isWritten := isReported && !r.request.IsDryRun && (err == nil || errors.Is(err, errInheritanceUnknown))
	if isWritten && strings.HasSuffix(restored.Key, "/") {
		err = cmp.Or(r.Syncer.SyncMarker(ctx, restored.Key), err)
	}
	if err != nil {
		restored.Failure, isReported = err.Error(), true
	}
	if isReported {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.reply.Keys = append(r.reply.Keys, restored)
	}
	return isReported
}

// makeRestoreNonce identifies the copy of source that follows the version or delete marker replaced.
func makeRestoreNonce(source, replaced model.VersionID) uint64 {
	return xxhash.Sum64String(string(source + " " + replaced))
}

// isRestored reports whether the first version of history is its last one, or the copy of it that an earlier run has
// made.
func (r *restorer) isRestored(ctx context.Context, history []bucket.Version) (bool, error) {
	current, version := history[0], history[len(history)-1]
	if len(history) == 1 || current.IsDeleteMarker {
		return len(history) == 1, nil
	}
	if err := r.FetchMetadata(ctx, &current); err != nil || current.Refusal != nil {
		return false, err
	}
	return r.Syncer.IsOwnWrite(ctx, &current.Object, makeRestoreNonce(version.Version, history[1].Version), version.Size)
}

var errPermissionsUnknown = errors.New("the content is restored for its owner alone, " +
	"because the bucket no longer has the marker that the file inherited from: check its owner and mode")

// copyVersion replaces the first version of history with a copy of its last one.
func (r *restorer) copyVersion(ctx context.Context, history []bucket.Version) error {
	version := &history[len(history)-1]
	source := &namespace.ExportSource{NeedsMetadata: true, Sync: namespace.EntrySync{Source: &version.ObjectRef}}
	if source.Snapshot.Stat.Size = version.Size; version.Size > 0 {
		source.Snapshot.Extents = model.Extents{{Length: version.Size, Object: &version.ObjectRef}}
	}
	attributes, warning, err := r.findAttributes(ctx, history)
	if err != nil {
		return err
	}
	if attributes != nil {
		source.NeedsMetadata = false
		source.Snapshot.Stat.Kind, source.Snapshot.Stat.Attributes = version.GetAttributes(*attributes)
	}
	if err = r.uploadSource(ctx, source, version.Version, &history[0]); err != nil {
		return err
	}
	return warning
}

// uploadSource writes source, which restores version, unless its key has changed since the version or delete marker
// current.
func (r *restorer) uploadSource(
	ctx context.Context, source *namespace.ExportSource, version model.VersionID, current *bucket.Version,
) error {
	var replaced model.ObjectRef
	if !current.IsDeleteMarker {
		replaced = current.ObjectRef
	}
	if _, err := keytable.RecordDirectWrite.Call(ctx, r.Node, keytable.GetShard(current.Key, r.Node.ShardCount()),
		&keytable.DirectWrite{Key: current.Key}); err != nil {
		return err
	}
	source.Sync.Host = r.operator
	upload := engine.NewUpload(current.Key, source, makeRestoreNonce(version, current.Version), replaced.Version)
	upload.Condition.ETag = replaced.ETag
	_, err := r.Content.Upload(ctx, upload)
	if err == nil {
		slog.Info("version restored", "audit", true, "path", current.Key, "version", version, "operator", r.operator)
	}
	return err
}
