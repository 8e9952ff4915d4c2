package reconcile

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/peercopy"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const deleteBatchDelay = 10 * time.Millisecond

// store implements engine.Store. It combines concurrent deletes into DeleteObjects requests.
type store struct {
	*bucket.Client
	content     *content.Service
	upload      peercopy.UploadFunc
	ownVersions *versionSet
	uploads     *uploadMonitor
	// lastUploadTime is the clock.Now() after the last export of a file's bytes.
	lastUploadTime *atomic.Int64
	deletes        *workqueue.Batcher[deletion, bucket.DeleteResult]
}

type deletion struct {
	key       string
	condition bucket.Condition
}

func newStore(
	client *bucket.Client, contentService *content.Service, versions *versionSet, uploads *uploadMonitor,
) *store {
	s := &store{Client: client, upload: contentService.Upload, ownVersions: versions, uploads: uploads}
	s.content, s.lastUploadTime = contentService, new(atomic.Int64)
	s.deletes = workqueue.NewBatcher(deleteBatchDelay, bucket.MaxDeletionCount, s.sendDeletions)
	return s
}

// withPeerCopies returns a store that passes the copy to each key that isShared selects to peers.
func (s store) withPeerCopies(peers *peercopy.Service, isShared func(key string) bool) *store {
	uploadLocally := s.upload
	s.upload = func(ctx context.Context, upload *content.Upload) (model.ObjectRef, error) {
		if capabilities, _ := s.GetCapabilities(); capabilities.CanCopyObjects() && upload.IsSingleCopy() &&
			isShared(upload.Key) {
			return peers.Copy(ctx, upload)
		}
		return uploadLocally(ctx, upload)
	}
	return &s
}

func (s *store) Upload(ctx context.Context, upload *content.Upload) (model.ObjectRef, error) {
	if keymap.IsRetainedKey(upload.Key) { // Its content never becomes obsolete, and its events are discarded.
		return s.upload(ctx, upload)
	}
	upload.IsObsolete = s.uploads.newObsolescenceCheck(upload)
	defer s.uploads.finishUpload(upload)
	object, err := s.upload(ctx, upload)
	if err == nil {
		s.ownVersions.addVersions(upload.Key, object.Version)
	}
	if upload.Snapshot.Stat.Size > 0 {
		s.lastUploadTime.Store(int64(clock.Now()))
	}
	return object, err
}

func (s *store) Delete(ctx context.Context, key string, condition bucket.Condition) (model.VersionID, error) {
	result, err := s.deletes.Add(deletion{key, condition}).Wait(ctx)
	if err != nil && ctx.Err() != nil { // the batch continues
		return "", bucket.NewTimeoutError(fmt.Sprintf("delete %q: %v", key, err))
	}
	if err != nil {
		return "", err
	}
	if result.Err == nil {
		s.ownVersions.addVersions(key, result.Marker)
	}
	return result.Marker, result.Err
}

func (s *store) sendDeletions(batch []deletion) ([]bucket.DeleteResult, error) {
	if len(batch) == 1 {
		marker, err := s.Client.Delete(context.Background(), batch[0].key, batch[0].condition)
		return []bucket.DeleteResult{{Marker: marker, Err: err}}, nil
	}
	deletions, issuedAt := make([]bucket.Deletion, len(batch)), batch[0].condition.IssuedAt
	for index, item := range batch {
		deletions[index].Key, issuedAt = item.key, min(issuedAt, item.condition.IssuedAt)
		if !item.condition.Unconditional {
			deletions[index].ETag = item.condition.ETag
		}
	}
	return s.DeleteObjects(context.Background(), deletions, issuedAt)
}
