package backend

import (
	"context"
	"slices"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

// maxReadDelay is short, because a gateway reads an object's metadata while a file is being opened.
const maxReadDelay = 2 * time.Millisecond

// lookup is one request of a read round.
type lookup struct {
	request  *objects.GetRequest
	done     chan struct{}
	response objects.GetResponse
	err      error
}

// GetVersion returns the selected object version or delete marker, or nil.
func (b *Backend) GetVersion(ctx context.Context, request *objects.GetRequest) (*objects.Version, error) {
	for {
		pending := &lookup{request: request, done: make(chan struct{})}
		if b.reads.tryBypass() {
			b.runLookups(ctx, b.getShard(&request.Name), []*lookup{pending})
		} else if err := b.reads.addRequest(pending, 1, 0); err != nil {
			return nil, err
		}
		select {
		case <-pending.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !pending.response.IsMisrouted {
			return pending.response.Version, pending.err
		}
		if err := b.loadSplit(ctx, &request.Name); err != nil {
			return nil, err
		}
	}
}

func (b *Backend) runReadRounds(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for round := range b.reads.takeRounds(ctx) {
		byShard := map[statemachine.ShardID][]*lookup{}
		for _, pending := range round {
			shard := b.getShard(&pending.request.Name)
			byShard[shard] = append(byShard[shard], pending)
		}
		for shard, lookups := range byShard {
			for batch := range slices.Chunk(lookups, roundKeys) {
				calls.Go(func() { b.runLookups(ctx, shard, batch) })
			}
		}
	}
}

func (b *Backend) runLookups(ctx context.Context, shard statemachine.ShardID, lookups []*lookup) {
	batch := &objects.GetBatch{Requests: make([]*objects.GetRequest, len(lookups))}
	for index, pending := range lookups {
		batch.Requests[index] = pending.request
	}
	response, err := callShard(ctx, b.caller, objects.GetVersions.Operation, shard, batch)
	for index, pending := range lookups {
		if pending.err = err; err == nil {
			pending.response = response.Responses[index]
		}
		close(pending.done)
	}
}
