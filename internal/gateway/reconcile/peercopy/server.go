package peercopy

import (
	"context"
	"sync"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var errExpired = status.Errorf(status.Unavailable,
	"the copy is older than %v, and only the leader of its key can renew it", bucket.MaxIssueAge)

func (s *Service) serveBatch(ctx context.Context, _ *rpc.Conn, batch *copyBatch) (*copyReply, error) {
	results := make([]copyResult, len(batch.Requests))
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = s.runCopy(ctx, &batch.Requests[index]) })
	}
	group.Wait()
	return &copyReply{results, clock.Now()}, nil
}

func (s *Service) runCopy(ctx context.Context, request *copyRequest) copyResult {
	object, err := s.upload(ctx, &content.Upload{
		Key: request.Key, Snapshot: &request.Snapshot, Origin: request.Origin, Replaced: request.Replaced,
		Fallbacks: request.Fallbacks, EncryptionSources: request.EncryptionSources,
		KeepAttributes: request.KeepAttributes, UserMetadata: request.UserMetadata,
		Condition: bucket.Condition{ETag: request.ETag, IssuedAt: request.IssuedAt},
		Confirm:   func(context.Context) error { return errExpired },
	})
	if err != nil {
		return copyResult{Code: status.GetCode(err), Cause: err.Error(), IsOutcomeUnknown: bucket.IsOutcomeUnknown(err)}
	}
	copyCount.Inc()
	return copyResult{Object: object}
}
