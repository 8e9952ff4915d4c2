package shard

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// Nearly every pair of shards exchanges lazy messages, so a call and a command for each pair would grow
// with the square of the shard count. See journal/decisions/sync-batching.md.
const (
	// lazyBatchDelay collects the deliveries of a node's shards, which flush at the same instant.
	lazyBatchDelay  = time.Millisecond
	lazyBatchLength = 128
	// maxBatchedDeliveryBytes bounds a batch. A longer delivery is worth a call of its own.
	maxBatchedDeliveryBytes = 8 << 10
	// lazyBatchTimeout bounds how long a shard without a quorum delays the deliveries to the others.
	lazyBatchTimeout = 100 * time.Millisecond
)

var deliverMethod = rpc.NewMethod[deliverRequest, statemachine.OutboxPositions](832, "shard.deliver")

type deliveryBatcher = workqueue.Batcher[addressedDelivery, statemachine.OutboxPosition]

// deliverMessages runs statemachine.Deliver. A lazy delivery first tries to share a call with others
// to the same node. It is repeated alone after any failure, which is safe because Deliver skips duplicates.
func (n *Node) deliverMessages(
	ctx context.Context, target statemachine.ShardID, delivery *statemachine.Delivery, isLazy bool,
) (*statemachine.OutboxPosition, error) {
	if isLazy && delivery.Msgsize() <= maxBatchedDeliveryBytes {
		position, err := n.getDeliveryBatcher(n.router.GetLeader(target)).Add(addressedDelivery{target, *delivery}).Wait(ctx)
		if err == nil && position.Sequence > 0 {
			return &position, nil
		}
	}
	return statemachine.Deliver.Call(ctx, n, target, delivery)
}

func (n *Node) getDeliveryBatcher(node membership.NodeID) *deliveryBatcher {
	batcher, exists := n.deliveryBatchers.Load(node)
	if !exists {
		send := func(deliveries []addressedDelivery) ([]statemachine.OutboxPosition, error) {
			return n.sendDeliveries(node, deliveries)
		}
		batcher, _ = n.deliveryBatchers.LoadOrStore(node, workqueue.NewBatcher(lazyBatchDelay, lazyBatchLength, send))
	}
	return batcher.(*deliveryBatcher)
}

func (n *Node) sendDeliveries(
	node membership.NodeID, deliveries []addressedDelivery,
) ([]statemachine.OutboxPosition, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lazyBatchTimeout)
	defer cancel()
	conn, err := n.router.GetConn(ctx, node)
	if err != nil {
		return nil, err
	}
	reply, err := deliverMethod.Call(ctx, conn, &deliverRequest{deliveries})
	if err != nil {
		return nil, err
	}
	return reply.Positions, nil
}

// serveDeliveries proposes one command for each target shard. A delivery that failed gets the zero position.
func (n *Node) serveDeliveries(
	ctx context.Context, _ *rpc.Conn, request *deliverRequest,
) (*statemachine.OutboxPositions, error) {
	indexesByTarget := map[statemachine.ShardID][]int{}
	for index, addressed := range request.Deliveries {
		indexesByTarget[addressed.Target] = append(indexesByTarget[addressed.Target], index)
	}
	reply := &statemachine.OutboxPositions{Positions: make([]statemachine.OutboxPosition, len(request.Deliveries))}
	var group sync.WaitGroup
	defer group.Wait()
	for target, indexes := range indexesByTarget {
		leader, err := n.GetLeader(target)
		if err != nil {
			continue
		}
		batch := &statemachine.Deliveries{}
		for _, index := range indexes {
			batch.Deliveries = append(batch.Deliveries, request.Deliveries[index].Delivery)
		}
		group.Go(func() {
			if applied, err := statemachine.DeliverBatch.Call(ctx, leader, target, batch); err == nil {
				for batchIndex, position := range applied.Positions {
					reply.Positions[indexes[batchIndex]] = position
				}
			}
		})
	}
	return reply, nil
}
