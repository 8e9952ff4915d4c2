package mountserver

import (
	"cmp"
	"context"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// The CPU time of calls on all gateways, with the work that follows them. Only their ratios matter.
const (
	lookupCost   = 50 * time.Microsecond
	readCost     = 150 * time.Microsecond
	mutationCost = 600 * time.Microsecond
	// byteCost is that of one byte of a transfer.
	byteCost = time.Nanosecond
)

// awaitAdmission delays a new call of a host while the gateway is short of CPU. It fails when termEnd, which may be
// nil, is closed.
func (s *Server) awaitAdmission(
	ctx context.Context, termEnd <-chan struct{}, conn *rpc.Conn, method rpc.MethodID, request any,
) error {
	// A waiter that had not reached AwaitLock when its turn came would delay all that follow it.
	if s.Gate.IsOpen() || conn.Identity().Role == pki.RoleNode || method == mountrpc.AwaitLock.ID {
		return nil
	}
	class, cost := s.classifyRequest(request)
	if cost == 0 {
		return nil
	}
	flowName := conn.Identity().Name
	if method == mountrpc.WriteChunk.ID { // The other calls of the host must not wait behind its uploads.
		flowName += "/uploads"
	}
	return s.Gate.AwaitAbortableTurn(ctx, termEnd, class, flowName, cost)
}

// admitAtLeader returns the term that serves c once the Gate has admitted request. A call for a shard that this node
// does not lead, or ceases to lead, uses none of the Gate's budget, and learns so at once.
func (c *call) admitAtLeader(ctx context.Context, method rpc.MethodID, request protocol.Routed) (*term, error) {
	term, err := c.getServingTerm(request.GetShard())
	if err != nil {
		return nil, err
	}
	c.isRepetition = c.lateMutations.takeAdmission(request)
	if c.isRepetition || c.Gate.IsOpen() {
		return term, nil
	}
	waitErr := c.awaitAdmission(ctx, term.leader.Context().Done(), c.conn, method, request)
	term, err = c.getServingTerm(request.GetShard())
	return term, cmp.Or(err, waitErr)
}

// classifyRequest returns a cost of 0 for a call that must never wait, such as one that keeps or ends a lease.
func (s *Server) classifyRequest(request any) (class load.Class, cost time.Duration) {
	switch request := request.(type) {
	case *protocol.LookupRequest, *protocol.ProgressReport:
		return load.ClassHost, lookupCost
	case *protocol.GetFileRequest:
		return s.classifyRead(request.File), lookupCost
	case *protocol.FileLookupRequest, *protocol.ReadDirectoryRequest, *protocol.PageRequest,
		*protocol.EarlyCheckRequest:
		return load.ClassHost, readCost
	case *protocol.ReadExtentRequest:
		byteCount := min(request.Extent.Length, rpc.MaxMessageBytes)
		return s.classifyRead(request.File), readCost + time.Duration(byteCount)*byteCost
	case *protocol.WriteChunkRequest:
		return load.ClassHost, mutationCost + time.Duration(len(request.Data))*byteCost
	case *protocol.SaveRequest:
		if request.Locked || request.Unlock != nil {
			return load.ClassLockHolder, mutationCost
		}
		return load.ClassHost, mutationCost
	case *protocol.LockRequest:
		if request.Lock.Mode == model.LockNone || request.Cancel {
			return load.ClassLockHolder, mutationCost
		}
		return load.ClassHost, mutationCost
	case *protocol.CreateRequest, *protocol.LinkRequest, *protocol.SetAttributesRequest, *protocol.RemoveRequest,
		*protocol.RenameRequest, *protocol.MutationWithPage:
		return load.ClassHost, mutationCost
	}
	return load.ClassHost, 0
}

// classifyRead assumes that the reader of a file whose lock has waiters is its holder.
func (s *Server) classifyRead(file model.FileRef) load.Class {
	class, home := load.ClassHost, file.Location.Directory.Home()
	if int(home) <= s.Node.ShardCount() {
		_ = s.Node.ReadLocal(home, func(view *statemachine.View) { // Without a replica the answer is unknown.
			if hasLockWaiter(view, file.Inode) {
				class = load.ClassLockHolder
			}
		})
	}
	return class
}
