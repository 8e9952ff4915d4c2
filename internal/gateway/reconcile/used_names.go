package reconcile

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// usedNameDelay is the time from the use of a name to its check. All uses meanwhile share it.
	usedNameDelay = 40 * time.Second
	// maxCheckDelay is how long after that a check can start, and still heal a lost event within 60 s.
	maxCheckDelay = 15 * time.Second
	// maxUsedNameCount bounds a queue to about 80 MB. A further name is queued by a later use.
	maxUsedNameCount = 500_000
)

// usedNames is the queue of locations whose check is due after usedNameDelay. A location without a
// name stands for the listing of its directory.
type usedNames struct {
	mutex sync.Mutex
	// members has the usedName.wasAbsent of each location in queue.
	members map[model.Location]bool
	queue   []queuedName
	// dropTime is when the queue was last full, or 0.
	dropTime time.Duration
	// addedCount counts the names that addName has queued. The first storedCount of them are in a shard too.
	addedCount, storedCount uint64
}

type queuedName struct {
	location model.Location
	dueTime  time.Duration
}

type usedName struct {
	location model.Location
	// wasAbsent means that the last use can have found no entry. So a host can be waiting for a directory.
	wasAbsent bool
}

// NoteOpen schedules a check of a name that is in use, which heals a lost event. It does not block.
func (s *Service) NoteOpen(location model.Location, isAbsent bool) {
	s.usedNames.addName(location, isAbsent)
}

// NoteOverdue is NoteOpen for a name or a listing whose check another process has lost. It is due at once.
func (s *Service) NoteOverdue(location model.Location) {
	s.overdueNames.mutex.Lock()
	defer s.overdueNames.mutex.Unlock()
	s.overdueNames.appendName(location, true, 0)
}

// NoteListing is NoteOpen for a directory that a host lists.
func (s *Service) NoteListing(directory model.InodeID) {
	s.usedNames.addName(model.Location{Directory: directory}, false)
}

func (n *usedNames) addName(location model.Location, isAbsent bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.appendName(location, isAbsent, usedNameDelay) {
		n.addedCount++
		unstoredNameGauge.Inc()
	}
}

// appendName requires n.mutex.
func (n *usedNames) appendName(location model.Location, isAbsent bool, delay time.Duration) (isAppended bool) {
	wasAbsent, isQueued := n.members[location]
	switch {
	case isQueued && wasAbsent != isAbsent:
		n.members[location] = isAbsent
	case isQueued:
	case len(n.queue) >= maxUsedNameCount:
		n.dropTime = clock.Now()
	default:
		if n.members == nil {
			n.members = map[model.Location]bool{}
		}
		n.members[location] = isAbsent
		n.queue = append(n.queue, queuedName{location, clock.Now() + delay})
		return true
	}
	return false
}

func (n *usedNames) hasName(location model.Location) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isQueued := n.members[location]
	return isQueued
}

func (n *usedNames) takeDueName() (name usedName, isDue bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.queue) == 0 || n.queue[0].dueTime > clock.Now() {
		return name, false
	}
	name = usedName{n.queue[0].location, n.members[n.queue[0].location]}
	n.queue = n.queue[1:]
	delete(n.members, name.location)
	return name, true
}

func (n *usedNames) listNames() []usedName {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	names := make([]usedName, 0, len(n.queue))
	for _, queued := range n.queue {
		names = append(names, usedName{queued.location, n.members[queued.location]})
	}
	return names
}

// getDelay returns how long the first check has been due. It exceeds maxCheckDelay while names are dropped.
func (n *usedNames) getDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now, delay := clock.Now(), time.Duration(0)
	if len(n.queue) > 0 {
		delay = max(0, now-n.queue[0].dueTime)
	}
	if n.dropTime != 0 && now-n.dropTime < usedNameDelay {
		delay = max(delay, usedNameDelay)
	}
	return delay
}

// AreChecksLate reports whether a lost event of a used name can take more than 60 s to heal.
func (n *NodeStatus) AreChecksLate() bool { return n.CheckDelay > maxCheckDelay }
