package workqueue

import (
	"runtime"
	"sync"
	"time"
)

// A Gate admits a cost of gateBudget per core in each gateInterval, which is more than a core can serve.
const (
	gateBudget   = 32
	gateInterval = time.Millisecond / 2
)

// Gate gives new work a lower priority than work in progress, which Go's scheduler cannot. It admits
// one batch per pass through the run queue, so an overload queues before the gate, where it delays no
// lease and no commit. Its zero value is ready. See journal/overload.md.
type Gate struct {
	mutex     sync.Mutex
	budget    int
	batchTime time.Time
}

// AwaitTurn blocks until the caller is admitted. A higher cost gives a smaller share of the CPU.
func (g *Gate) AwaitTurn(cost int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.budget <= 0 {
		time.Sleep(gateInterval - time.Since(g.batchTime)) // the runtime polls the network promptly only if no goroutine is runnable
		runtime.Gosched()
		g.budget, g.batchTime = gateBudget*runtime.GOMAXPROCS(0), time.Now()
	}
	g.budget -= cost
}
