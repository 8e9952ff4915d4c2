package content

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	uploadedPartBytes         = 8 << 20
	copiedPartBytes           = 128 << 20
	obsolescenceCheckInterval = time.Second
	abortTimeout              = 2 * time.Second
	// A part that has failed is repeated after partRetryDelay, until no part of its upload has succeeded for
	// partProgressTimeout.
	partRetryDelay      = 250 * time.Millisecond
	partProgressTimeout = 5 * time.Second
)

// partPlan is the range [start, end) of a file. The store copies it from object, if that is set.
type partPlan struct {
	start, end   uint64
	object       *model.ObjectRef
	sourceOffset uint64
}

// planParts divides a file into parts so that the store copies each long run of unchanged bytes.
// An edit therefore transfers its own bytes and at most two minimal parts around them.
func planParts(extents model.Extents, size uint64) []partPlan {
	minBytes := max(bucket.MinPartBytes, size/(bucket.MaxPartCount-1)+1)
	var plans []partPlan
	// addRange splits a range evenly enough that only a range below minBytes gives a part below it.
	addRange := func(plan partPlan, partBytes uint64) {
		for end := plan.end; plan.start < end; plan.start = plan.end {
			plan.end = plan.start + max(partBytes, minBytes)
			if plan.end > end || (end-plan.end < minBytes && end != size) {
				plan.end = end
			}
			plans = append(plans, plan)
			plan.sourceOffset += plan.end - plan.start
		}
	}
	var position uint64
	for _, extent := range extents {
		copyStart := extent.Offset
		if copyStart > position {
			copyStart = max(copyStart, position+minBytes)
		}
		if extent.Object == nil || extent.End() <= copyStart+minBytes {
			continue
		}
		addRange(partPlan{start: position, end: copyStart}, uploadedPartBytes)
		addRange(partPlan{
			copyStart, extent.End(), extent.Object, extent.SourceOffset + copyStart - extent.Offset,
		}, copiedPartBytes)
		position = extent.End()
	}
	addRange(partPlan{start: position, end: size}, uploadedPartBytes)
	return plans
}

// planSafeParts is planParts, but transfers every byte if the store would corrupt a part that it copies.
func (s *Service) planSafeParts(
	ctx context.Context, snapshot *model.Snapshot, metadata *bucket.Metadata,
) ([]partPlan, error) {
	plans, isChecked := planParts(snapshot.Extents, snapshot.Stat.Size), map[model.ObjectRef]bool{}
	for _, plan := range plans {
		if plan.object == nil || isChecked[*plan.object] {
			continue
		}
		isChecked[*plan.object] = true
		if canCopy, err := s.bucket.CanCopyParts(ctx, plan.object, metadata); !canCopy {
			return planParts(nil, snapshot.Stat.Size), err
		}
	}
	return plans, nil
}

func (s *Service) uploadInParts(
	ctx context.Context, upload *Upload, metadata *bucket.Metadata,
) (model.ObjectRef, error) {
	defer s.startPinning(ctx, upload.Snapshot.Extents)()
	plans, err := s.planSafeParts(ctx, upload.Snapshot, metadata)
	if err != nil {
		return model.ObjectRef{}, err
	}
	multipart, err := s.bucket.CreateUpload(ctx, upload.Key, metadata)
	if err != nil {
		return model.ObjectRef{}, err
	}
	written, err := s.completeUpload(ctx, upload, multipart, plans)
	if err != nil && !bucket.IsOutcomeUnknown(err) { // An abort could end a completion that only takes long.
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		if err := multipart.Abort(abortContext); err != nil {
			slog.Info("a multipart upload was not aborted", "key", upload.Key, "error", err)
		}
	}
	return written, err
}

func (s *Service) completeUpload(
	ctx context.Context, upload *Upload, multipart *bucket.MultipartUpload, plans []partPlan,
) (model.ObjectRef, error) {
	parts, err := s.sendParts(ctx, upload, multipart, plans)
	if err != nil {
		return model.ObjectRef{}, err
	}
	condition, err := upload.renewCondition(ctx)
	if err != nil {
		return model.ObjectRef{}, err
	}
	return multipart.Complete(ctx, parts, condition)
}

// sendParts fails with status.Stale as soon as the upload is obsolete.
func (s *Service) sendParts(
	ctx context.Context, upload *Upload, multipart *bucket.MultipartUpload, plans []partPlan,
) ([]bucket.Part, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer startRepeating(ctx, obsolescenceCheckInterval, func(ctx context.Context) {
		if upload.IsObsolete != nil && upload.IsObsolete(ctx) {
			cancel(status.Errorf(status.Stale, "export %q: the file was removed or truncated during the upload", upload.Key))
		}
	})()
	share := s.partBudget.openShare()
	defer share.close()

	parts := make([]bucket.Part, len(plans))
	var senders sync.WaitGroup
	var progress uploadProgress
	progress.recordProgress()
	for index, plan := range plans {
		release, err := share.acquire(ctx, plan.countBufferedBytes())
		if err != nil {
			break
		}
		senders.Go(func() {
			defer release()
			parts[index], err = progress.repeatPart(ctx, func() (bucket.Part, error) {
				return s.sendPart(ctx, multipart, index+1, plan, upload.Snapshot.Extents)
			})
			if err != nil {
				cancel(err)
			}
		})
	}
	senders.Wait()
	return parts, context.Cause(ctx)
}

// uploadProgress has the clock.Now() at which an upload began, or its last part succeeded.
type uploadProgress struct{ lastTime atomic.Int64 }

func (p *uploadProgress) recordProgress() { p.lastTime.Store(int64(clock.Now())) }

// repeatPart keeps one failed part from discarding all others, which a store that refuses a share of the requests
// would cause in nearly every attempt of a large upload.
func (p *uploadProgress) repeatPart(ctx context.Context, sendPart func() (bucket.Part, error)) (bucket.Part, error) {
	for {
		part, err := sendPart()
		if err == nil {
			p.recordProgress()
		}
		if !bucket.IsTransient(err) || clock.Now()-time.Duration(p.lastTime.Load()) > partProgressTimeout ||
			clock.Sleep(ctx, partRetryDelay) != nil {
			return part, err
		}
	}
}

func (p partPlan) countBufferedBytes() uint64 {
	if p.object != nil {
		return 0
	}
	return p.end - p.start
}

func (s *Service) sendPart(
	ctx context.Context, multipart *bucket.MultipartUpload, number int, plan partPlan, extents model.Extents,
) (bucket.Part, error) {
	if plan.object != nil {
		return multipart.CopyPart(ctx, number, plan.object, plan.sourceOffset, plan.end-plan.start)
	}
	body, err := s.ReadRange(ctx, extents, plan.start, plan.end)
	if err != nil {
		return bucket.Part{}, err
	}
	return multipart.PutPart(ctx, number, body...)
}

// startPinning keeps the chunks of extents, which a newer save may release during a long upload.
func (s *Service) startPinning(ctx context.Context, extents model.Extents) (stop func()) {
	var refs []chunkref.Ref
	for _, extent := range extents {
		if extent.Chunk != nil {
			refs = append(refs, *extent.Chunk)
		}
	}
	return startRepeating(ctx, chunkref.PinInterval, func(ctx context.Context) {
		_ = s.chunks.Pin(ctx, refs) // a lost chunk fails this upload, and the newer save is exported instead
	})
}

// startRepeating calls run after each interval, until ctx ends or stop is called.
func startRepeating(ctx context.Context, interval time.Duration, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var runner sync.WaitGroup
	runner.Go(func() {
		for clock.Sleep(ctx, interval) == nil {
			run(ctx)
		}
	})
	return func() {
		cancel()
		runner.Wait()
	}
}
