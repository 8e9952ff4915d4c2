package admin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const shardConcurrency = 32

// Lock is a lock that is held or awaited.
type Lock struct {
	Path string `json:"path"`
	Host string `json:"host"`
	PID  uint32 `json:"pid"`
	// Mode is "shared" or "exclusive".
	Mode string `json:"mode"`
	// Range is "flock", or the bytes "FIRST-LAST" or "FIRST-end".
	Range     string           `json:"range"`
	IsWaiting bool             `json:"waiting"`
	Epoch     model.LeaseEpoch `json:"lease_epoch"`
}

// collectFromShards concatenates the result of list for each data shard.
func collectFromShards[Item any](
	ctx context.Context, caller statemachine.Caller, list func(context.Context, statemachine.ShardID) ([]Item, error),
) ([]Item, error) {
	lists := make([][]Item, caller.ShardCount())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardConcurrency)
	for index := range lists {
		group.Go(func() (err error) {
			if lists[index], err = list(ctx, statemachine.ShardID(index+1)); err != nil {
				return fmt.Errorf("shard %d: %w", index+1, err)
			}
			return nil
		})
	}
	err := group.Wait()
	return append([]Item{}, slices.Concat(lists...)...), err
}

// EncodeEntryPath converts the namespace's form of a path, a key prefix and a name, to a mount's.
func EncodeEntryPath(path string) string {
	prefix, name := keymap.SplitKey(path)
	return strings.Join(append(keymap.EncodePrefix(prefix), name), "/")
}

// ListLocks returns every lock by path, with the contended files first and the holders before the waiters.
func (c *Client) ListLocks(ctx context.Context) ([]Lock, error) {
	paths := &pathUpdater{caller: c.Caller}
	locks, err := collectFromShards(ctx, c.Caller,
		func(ctx context.Context, shardID statemachine.ShardID) (locks []Lock, err error) {
			list, err := namespace.ListLocks.Call(ctx, c.Caller, shardID, &wire.Empty{})
			if err != nil {
				return nil, err
			}
			for _, info := range list.Locks {
				if err := paths.updatePath(ctx, info.Directory, &info.Path); err != nil {
					return nil, err
				}
				locks = append(locks, describeLock(info))
			}
			return locks, nil
		})
	waiterCounts := countWaiters(locks)
	slices.SortStableFunc(locks, func(left, right Lock) int {
		return cmp.Or(cmp.Compare(waiterCounts[right.Path], waiterCounts[left.Path]), cmp.Compare(left.Path, right.Path))
	})
	return locks, err
}

// countWaiters returns the number of awaited locks by path.
func countWaiters(locks []Lock) map[string]int {
	counts := map[string]int{}
	for _, lock := range locks {
		if lock.IsWaiting {
			counts[lock.Path]++
		}
	}
	return counts
}

func describeLock(info namespace.LockInfo) Lock {
	lock := Lock{
		Path: EncodeEntryPath(info.Path), Host: info.Host, PID: info.Lock.PID, Mode: "shared", IsWaiting: info.Waiting,
		Epoch: info.Lock.Epoch,
	}
	if info.Lock.Mode == model.LockExclusive {
		lock.Mode = "exclusive"
	}
	switch {
	case info.Lock.Flock:
		lock.Range = "flock"
	case info.Lock.End == model.LockEnd:
		lock.Range = fmt.Sprintf("%d-end", info.Lock.Start)
	default:
		lock.Range = fmt.Sprintf("%d-%d", info.Lock.Start, info.Lock.End-1)
	}
	return lock
}

// BreakLocks fences each host that holds a lock on path, or only host if that is not empty. A fenced
// host loses all its locks and unsaved writes, as if its lease had expired.
func (c *Client) BreakLocks(ctx context.Context, path, host string) (*BrokenLocks, error) {
	names, err := parsePath(path)
	if err != nil {
		return nil, err
	}
	path = strings.Join(names, "/")
	locks, err := c.ListLocks(ctx)
	if err != nil {
		return nil, err
	}
	broken := &BrokenLocks{}
	var breaks errgroup.Group
	isFenced := map[model.LeaseEpoch]bool{}
	for _, lock := range locks {
		if lock.Path != path || lock.IsWaiting || (host != "" && lock.Host != host) || isFenced[lock.Epoch] {
			continue
		}
		// The request names the epoch, so that a retry cannot fence the lock's next holder.
		breaks.Go(func() error {
			_, err := CallGateway(ctx, c, path, breakMethod, &breakRequest{path, lock.Host, lock.Epoch})
			return err
		})
		isFenced[lock.Epoch] = true
		broken.FencedHosts = append(broken.FencedHosts, lock.Host)
	}
	if len(broken.FencedHosts) == 0 {
		return nil, status.Errorf(status.NotFound, "no matching lock is held on %q; see duplexfs locks list", path)
	}
	return broken, breaks.Wait()
}

// BrokenLocks is the result of BreakLocks.
type BrokenLocks struct {
	FencedHosts []string `json:"fenced_hosts"`
}

// serveBreak waits for the last renewal to run out, because until then the host reads under its locks without a
// request.
func (s *Server) serveBreak(ctx context.Context, conn *rpc.Conn, request *breakRequest) (*wire.Empty, error) {
	lease, err := namespace.RefuseRenewals.Call(ctx, s.Node, request.Epoch.Home(),
		&protocol.LeaseRequest{Epoch: request.Epoch})
	if err == nil {
		err = clock.Sleep(ctx, lease.Duration)
	}
	if err == nil {
		_, err = namespace.ExpireLease.Call(ctx, s.Node, request.Epoch.Home(), &protocol.LeaseRequest{Epoch: request.Epoch})
	}
	if err == nil {
		slog.Warn("lock broken", "audit", true, "path", request.Path, "host", request.Host, "epoch", request.Epoch,
			"operator", conn.Identity().Name)
	}
	return nil, err
}
