package remote

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// keptResultCount is how many later requests leave the result of a request under a claimed lease in its slot. The host
// may not have got the reply, and an adopter then looks for that result.
const keptResultCount = 32

// Name returns the request that renews or releases l.
func (l *Lease) Name() *protocol.LeaseRequest {
	return &protocol.LeaseRequest{Epoch: l.epoch, AdoptionCount: l.adoptionCount}
}

// addClaim sends request to the shard that knows the host of Config.Claim, if there is one.
func (c *Client) addClaim(request *protocol.AcquireLeaseRequest) {
	if c.config.Claim != nil {
		request.Claim = new(*c.config.Claim)
		request.Claim.IsReplacement = c.lease.Load() != nil
		request.Shard = statemachine.ShardID(1 + request.Claim.Key%uint64(c.router.ShardCount()))
	}
}

// IsSuperseded reports whether c is known to get no further lease, because another Client has claimed its host.
func (c *Client) IsSuperseded() bool { return c.isSuperseded.Load() }

// FetchInventory returns what earlier clients have left under held. It needs every shard unless held is new.
func (c *Client) FetchInventory(ctx context.Context, held *Lease) (*protocol.Inventory, error) {
	inventory := &protocol.Inventory{}
	if held.adoptionCount == 0 {
		return inventory, nil
	}
	var mutex sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(MaintenanceParallelism)
	for index := range c.router.ShardCount() {
		calls.Go(func() error {
			request := &protocol.InventoryRequest{Shard: statemachine.ShardID(index + 1), Lease: *held.Name()}
			for {
				page, err := Call(ctx, c, mountrpc.ListInventory, request)
				if err != nil {
					return err
				}
				mutex.Lock()
				inventory.Locks = append(inventory.Locks, page.Locks...)
				inventory.CreatedFiles = append(inventory.CreatedFiles, page.CreatedFiles...)
				inventory.Drafts = append(inventory.Drafts, page.Drafts...)
				inventory.AppliedCalls = append(inventory.AppliedCalls, page.AppliedCalls...)
				inventory.StoredViews = append(inventory.StoredViews, page.StoredViews...)
				mutex.Unlock()
				if !page.More {
					return nil
				}
				request.LastDraftID = page.Drafts[len(page.Drafts)-1].Request.DraftID
			}
		})
	}
	err := calls.Wait()
	c.NoteFencing(held, err)
	return inventory, err
}
