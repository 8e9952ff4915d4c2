// Package resolver owns the gateway's translation of key prefixes to directories, under directory leases.
package resolver

import (
	"context"
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/api/dirlease"
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const cacheCapacity = 250_000

// Resolver is safe for concurrent use.
type Resolver struct {
	node   *shard.Node
	cache  *dirlease.Cache
	terms  shard.TermRegistry[term]
	rounds dirlease.Rounds
	// lookups sends one request at a time for each name. Every key passes the top directories, so a new leader of their
	// shard would otherwise get one for each event in the cluster.
	lookups workqueue.ResultCoalescer[model.Location, model.Stat]
	// isRenewing means that the periodic rounds are running.
	isRenewing atomic.Bool
}

// New registers a Resolver with node, which must not be running yet.
func New(node *shard.Node) *Resolver {
	resolver := &Resolver{node: node, cache: dirlease.NewCache(cacheCapacity)}
	resolver.rounds = dirlease.Rounds{Cache: resolver.cache, GetLeader: resolver.getLeader, Send: resolver.sendRenewals}
	rpc.Handle(node.Mux(), resolveName, pki.RoleNode, resolver.serveName)
	rpc.Handle(node.Mux(), mountrpc.RecallDirectory, pki.RoleNode,
		func(_ context.Context, _ *rpc.Conn, recall *dirlease.Recall) (*wire.Empty, error) {
			resolver.cache.ApplyRecall(recall)
			return nil, nil
		})
	return resolver
}

// Resolve returns the deepest existing directory on the path to prefix ("" or "a/b/"), and the number
// of components that lead to it. The answer reflects every rename that returned before the call. It
// never asks the bucket.
func (r *Resolver) Resolve(ctx context.Context, prefix string) (directory model.InodeID, depth int, err error) {
	names := keymap.EncodePrefix(prefix)
	var parent, removed model.InodeID
	for directory = model.RootDirectory; depth < len(names); {
		stat, err := r.LookupName(ctx, model.Location{Directory: directory, Name: names[depth]})
		switch {
		case status.Is(err, status.Stale) && depth > 0 && directory != removed: // A prune recalls no lease.
			r.cache.ApplyRecall(&dirlease.Recall{Shard: parent.Home(), Directory: directory})
			removed, directory, depth = directory, model.RootDirectory, 0
			continue
		case err != nil:
			return 0, 0, err
		case stat.Kind != model.KindDirectory:
			return directory, depth, nil
		}
		parent, directory, depth = directory, stat.Inode, depth+1
	}
	return directory, depth, nil
}

// LookupName returns the entry at location, or the zero Stat. A directory usually comes from the cache.
func (r *Resolver) LookupName(ctx context.Context, location model.Location) (model.Stat, error) {
	stat, _, isTrusted := r.cache.Get(location)
	if !r.isRenewing.Load() && r.isRenewing.CompareAndSwap(false, true) {
		go clock.Repeat(context.Background(), dirlease.RoundInterval, r.runPeriodicRound)
	}
	if !isTrusted && stat.Inode != 0 {
		r.rounds.AwaitRenewal(ctx, location.Directory.Home())
		stat, _, isTrusted = r.cache.Get(location)
	}
	if isTrusted {
		return stat, nil
	}
	return r.lookups.Do(ctx, location, func(model.Stat) (model.Stat, error) { return r.fetchName(ctx, location) })
}

// fetchName asks the shard, unless the previous request for location has filled the cache.
func (r *Resolver) fetchName(ctx context.Context, location model.Location) (model.Stat, error) {
	stat, _, isTrusted := r.cache.Get(location)
	if isTrusted {
		return stat, nil
	}
	ticket := r.cache.BeginLookup(location)
	request := &protocol.LookupRequest{Location: location, Lease: ticket.Version}
	reply, err := membership.CallShard(ctx, r.node.Router(), request.GetShard(), resolveName, request)
	if err != nil {
		return model.Stat{}, err
	}
	r.cache.FinishLookup(ticket, &reply.Lease, &reply.Snapshot.Stat)
	return reply.Snapshot.Stat, nil
}

// runPeriodicRound keeps the leases that were used in about the last 40 s, so that a rename or an import waits for no
// renewal. The rounds end with the last of them.
func (r *Resolver) runPeriodicRound() (hasNextRound bool) {
	r.cache.EndRound()
	hasNextRound = r.rounds.StartRound(dirlease.SelectAll)
	r.isRenewing.Store(hasNextRound)
	return hasNextRound
}

func (r *Resolver) getLeader(id statemachine.ShardID) membership.NodeID {
	return r.node.Router().GetLeader(id)
}

func (r *Resolver) sendRenewals(
	node membership.NodeID, request *dirlease.RenewalRequest,
) (*dirlease.RenewalReply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dirlease.Duration)
	defer cancel()
	return membership.CallNode(ctx, r.node.Router(), node, mountrpc.RenewDirectories, request)
}
