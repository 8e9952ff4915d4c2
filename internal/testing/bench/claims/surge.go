package claims

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// surgeQueueDelay replaces maxQueueDelay in a run with a surge. The recovery then depends on the queues of the product,
// not on those of the generator.
const surgeQueueDelay = time.Second

const maxRunningSurgeActions = 2048

// Surge multiplies the load during a part of the run.
type Surge struct {
	// Start and End are offsets from the start of the run.
	Start, End               time.Duration
	FileFactor, ObjectFactor float64
	// ObserveAction is called concurrently after each successful action of a host.
	ObserveAction func(FinishedAction)
}

// FinishedAction describes one action of a host.
type FinishedAction struct {
	Name      string
	HostIndex int
	CallCount int64
	// Offset is the scheduled start, from which Latency counts.
	Offset, Latency time.Duration
}

// validate accepts a nil s, as do the other methods.
func (s *Surge) validate() error {
	if s != nil && !(s.FileFactor >= 1 && s.ObjectFactor >= 1) {
		return fmt.Errorf("the surge factors are %v and %v, expected at least 1", s.FileFactor, s.ObjectFactor)
	}
	return nil
}

func (s *Surge) getFactor(kind actionKind) float64 {
	switch {
	case s == nil:
		return 1
	case actionDefinitions[kind].putShare > 0:
		return s.ObjectFactor
	}
	return s.FileFactor
}

// omitsAction thins a schedule at the rates of the surge to the base rates outside it.
func (s *Surge) omitsAction(next action, random *rand.Rand) bool {
	return s != nil && (next.offset < s.Start || next.offset >= s.End) && random.Float64()*s.getFactor(next.kind) >= 1
}

func (s *Surge) getMaxQueueDelay() time.Duration {
	if s == nil {
		return maxQueueDelay
	}
	return surgeQueueDelay
}

// shareQueue gives all actions of hosts one queue. With a limit for each kind, an overload would turn the mix into
// one of mostly mutations, whose goodput is not comparable.
func (s *Surge) shareQueue(queues *[actionKindCount]*kindQueue) {
	if s == nil {
		return
	}
	queues[statAction].limit = maxRunningSurgeActions
	for kind, definition := range actionDefinitions {
		if definition.fileShare > 0 {
			queues[kind] = queues[statAction]
		}
	}
}

func (s *Surge) recordAction(finished action, latency time.Duration) {
	definition := &actionDefinitions[finished.kind]
	if s != nil && definition.callCount > 0 {
		s.ObserveAction(FinishedAction{
			definition.name, finished.hostIndex, definition.callCount, finished.offset, latency,
		})
	}
}
