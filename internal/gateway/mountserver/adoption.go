package mountserver

import (
	"context"
	"log/slog"
	"time"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The lease of a claimed host must outlast its gateway until the host has noticed the failure and has reconnected. A
// working gateway ends the lease of a silent host sooner.
const (
	claimedLeaseFactor      = 3
	minClaimedLeaseDuration = 15 * time.Second
)

func (c *call) claimHost(
	ctx context.Context, claim *protocol.HostClaim, template namespace.LeaseRecord,
) (*namespace.LeaseRecord, error) {
	template.Duration = max(claimedLeaseFactor*template.Duration, minClaimedLeaseDuration)
	template.IsClaimed = true
	command := &namespace.ClaimCommand{Claim: *claim, Lease: template}
	lease, err := namespace.ClaimHost.Call(ctx, c.term.leader, c.term.leader.Shard, command)
	if err != nil || lease.AdoptionCount == 0 {
		return lease, err
	}
	if !c.term.leases.extendLease(lease) {
		return nil, status.Errorf(status.Unavailable, "lease epoch %d is expiring", lease.Epoch)
	}
	slog.Info("host lease adopted", "audit", true, "host", lease.Host, "epoch", lease.Epoch)
	return lease, nil
}

func (c *call) listInventory(ctx context.Context, request *protocol.InventoryRequest) (*protocol.Inventory, error) {
	if !c.term.locks.extendLocks(request.Lease.Epoch, c.identity.Name) {
		return nil, status.Errorf(status.Unavailable, "the locks of lease epoch %d are expiring", request.Lease.Epoch)
	}
	c.term.closes.recordTakeover(request.Lease.Epoch, c.identity.NodeID)
	query := &namespace.InventoryQuery{Host: c.identity.Name, Request: *request}
	return namespace.ListInventory.Call(ctx, c.term.leader, request.Shard, query)
}

func (c *call) storeViews(ctx context.Context, request *protocol.StoreViewsRequest) (*wire.Empty, error) {
	if !c.isNFSHost() {
		return nil, status.Errorf(status.PermissionDenied, "host %q is no NFS host", c.identity.Name)
	}
	command := &namespace.StoreViewsCommand{Host: c.identity.Name, Request: *request}
	return namespace.StoreViews.Call(ctx, c.term.leader, c.term.leader.Shard, command)
}
