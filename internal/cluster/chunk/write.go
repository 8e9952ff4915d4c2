package chunk

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	writeRetryDelay = 100 * time.Millisecond
	// defaultRecordTimeout covers a failover. Writes for a shard that stays down must not hold the memory of all others.
	defaultRecordTimeout = 5 * time.Second
)

// Write stores 1 to chunkref.MaxSize bytes and takes ownership of data. It returns once they are
// durable on a majority of the replicas of shardID, and retries until then or until ctx ends. It
// returns status.NoSpace if too many disks are full. The new chunk is unreferenced.
func (s *Store) Write(ctx context.Context, shardID statemachine.ShardID, data []byte) (chunkref.Ref, error) {
	return s.WriteHeld(ctx, shardID, data, 0)
}

// WriteHeld is Write for a chunk on which holder has a hold. It fails with status.Unavailable if the shard does not
// answer within defaultRecordTimeout.
func (s *Store) WriteHeld(
	ctx context.Context, shardID statemachine.ShardID, data []byte, holder uint64,
) (chunkref.Ref, error) {
	ref := chunkref.Ref{Shard: shardID, Size: uint32(min(len(data), chunkref.MaxSize+1))}
	if err := ref.Validate(s.node.ShardCount()); err != nil {
		return chunkref.Ref{}, err
	}
	record := newRecordRequest(ref, holder)
	copyCount, isKept, err := 0, false, error(nil)
	if holder != 0 {
		copyCount, isKept, err = s.writeEarly(ctx, record, data)
		if err == nil && !isKept {
			s.releaseHold(ctx, record)
			record = newRecordRequest(ref, holder)
		}
	}
	if err == nil && !isKept {
		copyCount, err = s.writeAfterRecord(ctx, record, data)
	}
	if err == nil && copyCount == 1 && holder != 0 {
		// The removal of a node waits for a held chunk only after a hold has marked it as written.
		_, err = chunkref.ChangeHolds.Call(ctx, s.node, shardID, record)
	}
	if err != nil {
		s.releaseHold(ctx, record)
		return chunkref.Ref{}, err
	}
	return record.Held[0], nil
}

// newRecordRequest describes ref under a new id.
func newRecordRequest(ref chunkref.Ref, holder uint64) *chunkref.HoldRequest {
	rand.Read(ref.ID[:])
	return &chunkref.HoldRequest{Held: []chunkref.Ref{ref}, Holder: holder}
}

// writeAfterRecord commits record, and then stores data as its chunk.
func (s *Store) writeAfterRecord(
	ctx context.Context, record *chunkref.HoldRequest, data []byte,
) (copyCount int, err error) {
	err = s.createRecord(ctx, record, false)
	if err != nil {
		return 0, err
	}
	return s.replicate(ctx, &storeRequest{Ref: record.Held[0], Data: data})
}

// createRecord with isUrgent does not wait to share a Raft round, which costs far less than the chunk.
func (s *Store) createRecord(ctx context.Context, record *chunkref.HoldRequest, isUrgent bool) error {
	if record.Holder != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.recordTimeout)
		defer cancel()
	}
	shardID := record.Held[0].Shard
	leader, err := s.node.GetLeader(shardID)
	if err == nil && isUrgent {
		_, err = leader.CallWithUrgency(ctx, shardID, chunkref.CreateHeld.ID, record, true)
	}
	if err != nil || !isUrgent {
		_, err = chunkref.CreateHeld.Call(ctx, s.node, shardID, record)
	}
	return err
}

// releaseHold gives up the chunk of record. After an error the hold expires.
func (s *Store) releaseHold(ctx context.Context, record *chunkref.HoldRequest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
	defer cancel()
	_ = s.ChangeHolds(ctx, record.Holder, nil, record.Held)
}

type replicaState uint8

const (
	replicaIdle replicaState = iota
	replicaSending
	replicaStored
	replicaFull
)

type storeResult struct {
	node membership.NodeID
	err  error
}

// quorumWrite is the progress of one chunk towards its replicas.
type quorumWrite struct {
	states       map[membership.NodeID]replicaState
	results      chan storeResult
	sendingCount int
}

// hasQuorum reports whether isCounted holds for a majority of the present and of the future replicas.
func (w *quorumWrite) hasQuorum(placement *membership.Placement, isCounted func(replicaState) bool) bool {
	for _, nodes := range [][]membership.NodeID{placement.Voters, placement.Replicas} {
		count := 0
		for _, node := range nodes {
			if isCounted(w.states[node]) {
				count++
			}
		}
		if count <= len(nodes)/2 {
			return false
		}
	}
	return true
}

func (w *quorumWrite) recordResult(result storeResult) {
	w.sendingCount--
	switch {
	case result.err == nil:
		w.states[result.node] = replicaStored
	case status.Is(result.err, status.NoSpace) && !isReclaiming(result.err):
		w.states[result.node] = replicaFull
	default:
		w.states[result.node] = replicaIdle
	}
}

func (s *Store) replicate(ctx context.Context, request *storeRequest) (copyCount int, err error) {
	sendContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	write := &quorumWrite{states: map[membership.NodeID]replicaState{}, results: make(chan storeResult)}
	retry := time.NewTicker(writeRetryDelay)
	defer retry.Stop()
	placement := s.sendToReplicas(sendContext, write, request)
	var lastErr error
	for !write.hasQuorum(placement, func(state replicaState) bool { return state == replicaStored }) {
		select {
		case result := <-write.results:
			if write.recordResult(result); result.err != nil {
				lastErr = result.err
			} else {
				copyCount++
			}
			if status.Is(result.err, status.NoSpace) {
				s.recordShortage()
			}
			if status.Is(result.err, status.NoSpace) &&
				!write.hasQuorum(placement, func(state replicaState) bool { return state != replicaFull }) {
				cancel()
				return 0, result.err
			}
		case <-retry.C:
			placement = s.sendToReplicas(sendContext, write, request)
		case <-ctx.Done():
			cancel()
			return 0, fmt.Errorf("%w: %w", ctx.Err(),
				status.Errorf(status.Unavailable, "no majority stored the chunk; last error: %v", lastErr))
		}
	}
	s.finishInBackground(write, int64(len(request.Data)), cancel)
	return copyCount, nil
}

// sendToReplicas starts a transfer to each replica that neither has the chunk nor is receiving it.
func (s *Store) sendToReplicas(ctx context.Context, write *quorumWrite, request *storeRequest) *membership.Placement {
	router := s.node.Router().Uploads()
	placement := &router.Topology().Shards[request.Ref.Shard]
	for _, node := range placement.ListHolders() {
		if state := write.states[node]; state == replicaSending || state == replicaStored {
			continue
		}
		write.states[node] = replicaSending
		write.sendingCount++
		go func() {
			_, err := membership.CallNode(ctx, router, node, storeMethod, request)
			select {
			case write.results <- storeResult{node, err}:
			case <-ctx.Done():
			}
		}()
	}
	return placement
}

// finishInBackground lets the transfers beyond the majority finish, within maxLaggingBytes, and then
// calls cancel. A replica whose transfer is cancelled fetches the chunk in its next maintenance pass.
func (s *Store) finishInBackground(write *quorumWrite, byteCount int64, cancel context.CancelFunc) {
	if write.sendingCount == 0 || !s.laggingBytes.TryAcquire(byteCount) {
		cancel()
		return
	}
	go func() {
		defer s.laggingBytes.Release(byteCount)
		defer cancel()
		timeout := time.After(remoteRequestTimeout)
		for range write.sendingCount {
			select {
			case <-write.results:
			case <-timeout:
				return
			}
		}
	}()
}
