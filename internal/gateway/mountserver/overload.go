package mountserver

import (
	"sync/atomic"

	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

// maxUngatedCount is the number of calls in progress up to which a gateway is certainly not overloaded.
const maxUngatedCount = 64

// callCost exceeds that of an import, because hosts can wait and object clients do not.
const callCost = 8

// callGate queues new calls while the gateway is short of CPU.
type callGate struct {
	gate      workqueue.Gate
	callCount atomic.Int32
}

func (g *callGate) beginCall() {
	if g.callCount.Add(1) > maxUngatedCount {
		g.gate.AwaitTurn(callCost)
	}
}

func (g *callGate) endCall() { g.callCount.Add(-1) }
