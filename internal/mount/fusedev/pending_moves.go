package fusedev

import (
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel does not say whether it has moved the entry of a directory. If it could not, it releases the caller's
// locks, and repeats the system call once. So the caller's next request waits while the mount walks the new path. See
// journal/bugs/moved-open-directory.md.

const pendingMoveLifetime = 10 * time.Second

// pendingMove is a directory that the kernel may still have under another parent.
type pendingMove struct {
	node, parent uint64
	// walkPath calls WalkPath for the new path.
	walkPath func()
}

type pendingMoves struct {
	// count is that of the moves within pendingMoveLifetime. It does not require mutex.
	count atomic.Int32

	mutex                  sync.Mutex
	byNode, latestByParent map[uint64]*pendingMove
	// byThread holds the move that the latest lookup of each thread has found.
	byThread map[uint32]*pendingMove
}

// ExpectMove precedes the reply to a lookup that has found the directory node in a new parent.
func (d *Device) ExpectMove(node, parent uint64, walkPath func()) {
	m := &d.moves
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byNode == nil {
		m.byNode = map[uint64]*pendingMove{}
		m.latestByParent = map[uint64]*pendingMove{}
		m.byThread = map[uint32]*pendingMove{}
	}
	move := &pendingMove{node: node, parent: parent, walkPath: walkPath}
	m.byNode[node], m.latestByParent[parent] = move, move
	m.count.Add(1)
	time.AfterFunc(pendingMoveLifetime, func() {
		defer m.count.Add(-1)
		m.removeMove(move)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		maps.DeleteFunc(m.byThread, func(_ uint32, other *pendingMove) bool { return other == move })
	})
}

func (m *pendingMoves) removeMove(move *pendingMove) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byNode[move.node] == move {
		delete(m.byNode, move.node)
	}
	if m.latestByParent[move.parent] == move {
		delete(m.latestByParent, move.parent)
	}
}

// recordLookup precedes reply, which answers the LOOKUP with header. The mount's own ESTALE causes the same retry as
// the kernel's.
func (d *Device) recordLookup(header *fuse.InHeader, reply *buffer) {
	if d.moves.count.Load() == 0 {
		return
	}
	d.moves.mutex.Lock()
	defer d.moves.mutex.Unlock()
	var move *pendingMove
	switch viewRequest[fuse.OutHeader](reply).Status {
	case 0:
		move = d.moves.byNode[viewEntry(reply).NodeId]
	case -int32(syscall.ESTALE):
		move = d.moves.latestByParent[header.NodeId]
	}
	if move != nil && !d.isWalker(header.Pid) {
		d.moves.byThread[header.Pid] = move
		d.InvalidateAttributes(move.parent) // The retry then sends a GETATTR before it locks the name.
	}
}

// finishPendingMove precedes each LOOKUP and GETATTR.
func (d *Device) finishPendingMove(header *fuse.InHeader) {
	if d.moves.count.Load() == 0 {
		return
	}
	d.moves.mutex.Lock()
	move := d.moves.byThread[header.Pid]
	delete(d.moves.byThread, header.Pid)
	d.moves.mutex.Unlock()
	switch {
	case move == nil:
	case header.Opcode == opcodeLookup && header.NodeId == move.parent: // The walk could wait for this lookup.
		d.AwaitRenameGap(func() bool { return true })
	default:
		move.walkPath()
		d.moves.removeMove(move)
	}
}
