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
	// members has each location in queue.
	members map[model.Location]nameState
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

// nameState says what has last happened to a queued name.
type nameState uint8

const (
	nameFound nameState = iota
	// nameAbsent means that the last use can have found no entry. So a host can be waiting for a directory.
	nameAbsent
	// nameWriting means that a conditional write of the key has begun since the last use, and nameWritten that it has
	// succeeded. That proves as much as a HEAD.
	nameWriting
	nameWritten
	// listingImported is the state of a listing whose check need not import the directory first, which can take minutes.
	listingImported
	// namePostponed is the state of a name from postponedChecks, which usedNames never stores.
	namePostponed
)

type usedName struct {
	location model.Location
	state    nameState
}

// NoteOpen schedules a check of a name that is in use, which heals a lost event. It does not block.
func (s *Service) NoteOpen(location model.Location, isAbsent bool) {
	state := nameFound
	if isAbsent {
		state = nameAbsent
	}
	s.usedNames.addName(location, state)
}

// NoteFile is NoteOpen for a name that is known to be no directory. The check of an imported directory covers its
// files, so a scan costs no request for each of them.
func (s *Service) NoteFile(location model.Location) {
	n := &s.usedNames
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.members[model.Location{Directory: location.Directory}] != listingImported {
		n.addNameLocked(location, nameFound)
	} else if n.members[location] == nameAbsent { // A temporary file would otherwise cost a listing of its own.
		n.members[location] = nameFound
	}
}

// NoteListing is NoteOpen for a directory that a host lists.
func (s *Service) NoteListing(directory model.InodeID) {
	s.usedNames.addName(model.Location{Directory: directory}, nameFound)
}

// NoteImportedListing is NoteListing for a directory whose first listing is known to be complete.
func (s *Service) NoteImportedListing(directory model.InodeID) {
	s.usedNames.addName(model.Location{Directory: directory}, listingImported)
}

func (n *usedNames) addName(location model.Location, state nameState) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.addNameLocked(location, state)
}

func (n *usedNames) addNameLocked(location model.Location, state nameState) {
	previous, isQueued := n.members[location]
	switch {
	case isQueued && previous != state && previous != listingImported:
		n.members[location] = state
	case isQueued:
	case len(n.queue) >= maxUsedNameCount:
		n.dropTime = clock.Now()
	default:
		if n.members == nil {
			n.members = map[model.Location]nameState{}
		}
		n.members[location] = state
		n.queue = append(n.queue, queuedName{location, clock.Now() + usedNameDelay})
		n.addedCount++
		unstoredNameGauge.Inc()
	}
}

// BeginWrite implements engine.UsedNames.
func (n *usedNames) BeginWrite(location model.Location) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if _, isQueued := n.members[location]; isQueued {
		n.members[location] = nameWriting
	}
}

// ConfirmWrite implements engine.UsedNames.
func (n *usedNames) ConfirmWrite(location model.Location) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.members[location] == nameWriting {
		n.members[location] = nameWritten
	}
}

// HasName implements engine.UsedNames.
func (n *usedNames) HasName(location model.Location) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isQueued := n.members[location]
	return isQueued
}

func (n *usedNames) countNames() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.queue)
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
