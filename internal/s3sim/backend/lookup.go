package backend

import (
	"context"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

const (
	// maxReadDelay is short, because a gateway reads an object's metadata while a file is being opened.
	maxReadDelay = 2 * time.Millisecond

	maxBatchLookups    = 128
	maxIdleReadWorkers = 16
)

// lookup is one read of a shard. Exactly one of its requests is set.
type lookup struct {
	shard       statemachine.ShardID
	getRequest  *objects.GetRequest
	listRequest *objects.ListRequest

	done        chan struct{}
	getResponse objects.GetResponse
	// listResponse stays nil if earlier listings have filled the batch's response.
	listResponse *objects.ListResponse
	err          error
}

// GetVersion returns the selected object version or delete marker, or nil.
func (b *Backend) GetVersion(ctx context.Context, request *objects.GetRequest) (*objects.Version, error) {
	for {
		pending := &lookup{shard: b.getShard(&request.Name), getRequest: request}
		err := b.runLookup(ctx, pending)
		if err != nil {
			return nil, err
		}
		if !pending.getResponse.IsMisrouted {
			return pending.getResponse.Version, nil
		}
		err = b.loadSplit(ctx, &request.Name)
		if err != nil {
			return nil, err
		}
	}
}

func (b *Backend) listShard(
	ctx context.Context, shard statemachine.ShardID, request objects.ListRequest,
) (*objects.ListResponse, error) {
	pending := &lookup{shard: shard, listRequest: &request}
	err := b.runLookup(ctx, pending)
	if err != nil {
		return nil, err
	}
	if pending.listResponse == nil {
		b.sendLookups(ctx, []*lookup{pending})
	}
	return pending.listResponse, pending.err
}

// runLookup joins a round only to share a message, so never for a shard that this node leads.
func (b *Backend) runLookup(ctx context.Context, pending *lookup) error {
	if b.isLocal(pending.shard) || b.reads.tryBypass() {
		b.sendLookups(ctx, []*lookup{pending})
		return pending.err
	}
	pending.done = make(chan struct{})
	err := b.reads.addRequest(pending, 1, 0)
	if err != nil {
		return err
	}
	select {
	case <-pending.done:
		return pending.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *Backend) runReadRounds(ctx context.Context) {
	// A new goroutine for each call would grow its stack each time.
	calls := workqueue.NewPool(workqueue.Unlimited, maxIdleReadWorkers, func(lookups []*lookup) {
		b.sendLookups(ctx, lookups)
		for _, pending := range lookups {
			close(pending.done)
		}
	})
	defer calls.Wait()
	defer calls.Close()
	byShard := make([][]*lookup, len(b.queues))
	for round := range b.reads.takeRounds(ctx) {
		for _, pending := range round {
			byShard[pending.shard-1] = append(byShard[pending.shard-1], pending)
		}
		for _, lookups := range byShard {
			for batch := range slices.Chunk(lookups, maxBatchLookups) {
				calls.Submit(batch)
			}
		}
		clear(byShard)
	}
}

// sendLookups sets the results of lookups, which have the same shard.
func (b *Backend) sendLookups(ctx context.Context, lookups []*lookup) {
	batch := &objects.ReadBatch{}
	for _, pending := range lookups {
		if pending.getRequest != nil {
			batch.Gets = append(batch.Gets, pending.getRequest)
		} else {
			batch.Lists = append(batch.Lists, pending.listRequest)
		}
	}
	response, err := callShard(ctx, b.caller, objects.Read.Operation, lookups[0].shard, batch)
	for _, pending := range lookups {
		switch {
		case err != nil:
			pending.err = err
		case pending.getRequest != nil:
			pending.getResponse, response.Gets = response.Gets[0], response.Gets[1:]
		case len(response.Lists) > 0:
			pending.listResponse, response.Lists = response.Lists[0], response.Lists[1:]
		}
	}
}
