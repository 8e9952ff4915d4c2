package reconcile

import (
	"container/heap"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// earlyCheckBurst checks of another process start at once, so that a quiet cluster heals early after a crash. It is
// replenished at earlyCheckRate per second. All others keep their due times, and so their former rate.
const (
	earlyCheckBurst = 500
	earlyCheckRate  = 10
)

// overdueNames has the checks that another process can have lost. It is safe for concurrent use.
type overdueNames struct {
	earlyLimiter *rate.Limiter

	mutex sync.Mutex
	// dueTimes has the earliest due time of each location in queue. An element of queue with another one is obsolete.
	dueTimes map[model.Location]time.Duration
	queue    nameHeap
}

func newOverdueNames() *overdueNames {
	return &overdueNames{
		earlyLimiter: rate.NewLimiter(earlyCheckRate, earlyCheckBurst), dueTimes: map[model.Location]time.Duration{},
	}
}

// NoteOverdue is NoteOpen for a name or a listing whose check another process can have lost. It is due after delay.
func (s *Service) NoteOverdue(location model.Location, delay time.Duration) {
	n, dueTime := s.overdueNames, clock.Now()+min(max(delay, 0), usedNameDelay)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous, isQueued := n.dueTimes[location]
	if (!isQueued || dueTime < previous) && len(n.queue) < maxUsedNameCount {
		n.dueTimes[location] = dueTime
		heap.Push(&n.queue, queuedName{location, dueTime})
	}
}

func (n *overdueNames) takeDueName() (name usedName, isDue bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for len(n.queue) > 0 {
		first := n.queue[0]
		isObsolete := n.dueTimes[first.location] != first.dueTime
		if !isObsolete && first.dueTime > clock.Now() && !n.earlyLimiter.Allow() {
			break
		}
		heap.Pop(&n.queue)
		if !isObsolete {
			delete(n.dueTimes, first.location)
			return usedName{first.location, nameAbsent}, true
		}
	}
	return name, false
}

// getDelay returns how long the first check has been due.
func (n *overdueNames) getDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.queue) == 0 {
		return 0
	}
	return max(0, clock.Now()-n.queue[0].dueTime)
}

// nameHeap implements heap.Interface, with the earliest dueTime first.
type nameHeap []queuedName

func (h *nameHeap) Len() int           { return len(*h) }
func (h *nameHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }
func (h *nameHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *nameHeap) Push(name any)      { *h = append(*h, name.(queuedName)) }

func (h *nameHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
