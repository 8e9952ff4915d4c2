// Package peercopy spreads the server-side copies of one shard over the other gateways, since their
// requests are most of the CPU that a move costs. The leader of a key still records the intent and the outcome.
// See journal/decisions/directory-move.md.
package peercopy

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/content"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	batchDelay  = 2 * time.Millisecond
	batchLength = 64
	// maxPeerBatchCount leaves the sender a share of the copies in a small cluster.
	maxPeerBatchCount = 16
	// A peer gets copies only within maxSampleAge of a reply, because a lost copy blocks its key for bucket.WriteLifetime.
	maxSampleAge = 250 * time.Millisecond
	// exclusionTime is how long a peer gets no copies after a failure.
	exclusionTime = 5 * time.Second
)

var copyObjects = rpc.NewMethod[copyBatch, copyReply](910, "peercopy.copy_objects")

var copyCount = promauto.NewCounter(prometheus.CounterOpts{
	Name: "duplexfs_peer_copies_total",
	Help: "Objects that this gateway copied for the directory move of another.",
})

// Router is implemented by membership.Router.
type Router interface {
	Topology() *membership.Topology
	GetConn(context.Context, membership.NodeID) (*rpc.Conn, error)
}

// UploadFunc is content.Service.Upload.
type UploadFunc func(context.Context, *content.Upload) (model.ObjectRef, error)

// Service sends and serves copies. It is safe for concurrent use.
type Service struct {
	localID membership.NodeID
	router  Router
	upload  UploadFunc
	batcher *workqueue.Batcher[*content.Upload, copyResult]

	mutex sync.Mutex
	peers map[membership.NodeID]*peer
}

type peer struct {
	id membership.NodeID
	// batchCount counts the calls in progress.
	batchCount   int
	exclusionEnd time.Duration
	sample       clockSample
}

// clockSample says that the boot clock of the process behind conn had reached peerTime at localTime.
type clockSample struct {
	conn                *rpc.Conn
	peerTime, localTime time.Duration
}

// convertTime errs on the early side, by the 10% that the rates of two clocks may differ. The result is not 0.
func (s clockSample) convertTime(localTime time.Duration) time.Duration {
	elapsed := localTime - s.localTime
	return (s.peerTime + elapsed - elapsed.Abs()/9 - 1) | 1
}

// New registers a Service with mux.
func New(localID membership.NodeID, router Router, mux *rpc.Mux, upload UploadFunc) *Service {
	s := &Service{localID: localID, router: router, upload: upload, peers: map[membership.NodeID]*peer{}}
	s.batcher = workqueue.NewBatcher(batchDelay, batchLength, s.sendBatch)
	rpc.Handle(mux, copyObjects, pki.RoleNode, s.serveBatch)
	return s
}

// Copy is content.Service.Upload for an upload with IsSingleCopy. The signature expires no later than
// if this node had made it. This node makes the copy itself if no peer has sent it.
func (s *Service) Copy(ctx context.Context, upload *content.Upload) (model.ObjectRef, error) {
	result, err := s.batcher.Add(upload).Wait(ctx)
	switch {
	case err != nil:
		return model.ObjectRef{},
			bucket.NewTimeoutError(fmt.Sprintf("copy to %q through another gateway: %v", upload.Key, err))
	case result.IsOutcomeUnknown:
		return model.ObjectRef{}, bucket.NewTimeoutError(result.Cause)
	case result.Code == status.OK:
		return result.Object, nil
	case result.isFinal():
		return model.ObjectRef{}, bucket.NewRefusalError(result.Code, result.Cause)
	}
	return s.upload(ctx, upload)
}

// isFinal reports whether any other node would have had the same result.
func (r *copyResult) isFinal() bool {
	return r.Code == status.OK || r.Code == status.Stale || r.Code == status.Overloaded || r.Code == status.DataLoss ||
		r.Code == status.Archived
}

// sendBatch returns an error only if the outcomes are unknown.
func (s *Service) sendBatch(uploads []*content.Upload) ([]copyResult, error) {
	target, sample := s.acquirePeer()
	hasFailed := true
	if target != nil {
		defer func() { s.releasePeer(target, sample, hasFailed) }()
		sample = s.refreshSample(target.id, sample)
	}
	if sample.conn == nil {
		return slices.Repeat([]copyResult{{Code: status.Unavailable}}, len(uploads)), nil
	}
	batch := &copyBatch{Requests: make([]copyRequest, len(uploads))}
	for index, upload := range uploads {
		batch.Requests[index] = copyRequest{
			Key: upload.Key, Snapshot: *upload.Snapshot, Origin: upload.Origin, Replaced: upload.Replaced,
			Fallbacks: upload.Fallbacks, EncryptionSources: upload.EncryptionSources,
			KeepAttributes: upload.KeepAttributes, UserMetadata: upload.UserMetadata,
			ETag: upload.Condition.ETag, IssuedAt: sample.convertTime(upload.Condition.IssuedAt),
		}
	}
	reply, err := copyObjects.Call(context.Background(), sample.conn, batch) // each bucket request has a timeout
	if err != nil {
		return nil, err
	}
	sample.peerTime, sample.localTime = reply.Time, clock.Now()
	hasFailed = !slices.ContainsFunc(reply.Results, func(result copyResult) bool { return result.isFinal() })
	return reply.Results, nil
}

// acquirePeer returns the healthy peer with the fewest calls in progress, or nil.
func (s *Service) acquirePeer() (selected *peer, sample clockSample) {
	members, now := s.router.Topology().Members, clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, member := range members {
		if member.ID == s.localID || member.State != membership.StateActive || member.IsDown || member.IsImpaired ||
			member.IsDegraded || member.IsSlow {
			continue
		}
		candidate := s.peers[member.ID]
		if candidate == nil {
			candidate = &peer{id: member.ID}
			s.peers[member.ID] = candidate
		}
		if now >= candidate.exclusionEnd && candidate.batchCount < maxPeerBatchCount &&
			(selected == nil || candidate.batchCount < selected.batchCount) {
			selected, sample = candidate, candidate.sample
		}
	}
	if selected != nil {
		selected.batchCount++
	}
	return selected, sample
}

func (s *Service) releasePeer(released *peer, sample clockSample, hasFailed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released.batchCount--
	if released.sample = sample; hasFailed {
		released.exclusionEnd = clock.Now() + exclusionTime
	}
}

// refreshSample returns sample if it is recent, and otherwise a new one, or the zero value if node does not reply.
func (s *Service) refreshSample(node membership.NodeID, sample clockSample) clockSample {
	if sample.conn != nil && clock.Now()-sample.localTime < maxSampleAge {
		return sample
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxSampleAge)
	defer cancel()
	conn, err := s.router.GetConn(ctx, node)
	if err != nil {
		return clockSample{}
	}
	reply, err := copyObjects.Call(ctx, conn, &copyBatch{})
	if err != nil {
		return clockSample{}
	}
	return clockSample{conn, reply.Time, clock.Now()}
}
