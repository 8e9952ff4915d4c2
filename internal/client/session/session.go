package session

import (
	"context"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/handle"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

// ActorID identifies a program, such as a process. Reads, writes and fencing are attributed to it. 0 is unknown.
type ActorID uint64

// TaskID identifies a thread of an actor. A lock on one file guards the other files that its task uses. 0 is unknown.
type TaskID uint64

// Caller is the origin of a call.
type Caller struct {
	Actor ActorID
	Task  TaskID
	// LockOwner is the model.Lock.Owner of the caller's POSIX locks, or 0 if the call does not name it.
	LockOwner uint64
	User      model.User
	// Group is the primary group. Only an AccessCheck uses it.
	Group uint32
}

// Config holds the settings of a Session.
type Config struct {
	remote.Config
	// SharesOpens makes the opens of one revision share one handle. Any lock then refreshes all handles, and any
	// unlock saves them.
	SharesOpens bool
	// KeepsViews is for a front end that cannot invalidate what its callers cache. No save through another handle and
	// no lock on another file then advances a handle.
	KeepsViews bool
}

// FrontEnd answers the questions about callers that their ids do not. It is called without the Session's mutex.
type FrontEnd interface {
	// ListAncestors returns the actors from which actor descends, nearest first. It is asked only if another actor
	// writes the same file or holds a lock.
	ListAncestors(actor ActorID) []ActorID
	// IsKilled reports whether the caller's actor is ending without having finished its work. Task is set if that
	// task is closing the file. It is asked before a save that would replace bytes, unless the writer wants that save.
	IsKilled(caller Caller) bool
	// MayActFor reports whether actor can be the holder of claim or a descendant. It is asked only while claim is lost.
	MayActFor(actor ActorID, claim Claim) bool
	// SelectInheritedClaims returns those of claims whose handle actor or an ancestor has inherited. It is asked only
	// about locks that have outlasted the descriptor of their opener.
	SelectInheritedClaims(actor ActorID, claims []Claim) []Claim
	// HasDescriptor reports whether actor has the file of claim open. It is asked only after a timeout.
	HasDescriptor(actor ActorID, claim Claim) bool
	// HasEnded reports whether the Session can forget what actor has read.
	HasEnded(actor ActorID) bool
	// PrecedesSession reports whether actor can have read files before the Session began.
	PrecedesSession(actor ActorID) bool
}

// Session is one host. It is safe for concurrent use.
type Session struct {
	config      Config
	remote      *remote.Client
	frontEnd    FrontEnd
	registry    ClaimRegistry
	accessCheck AccessCheck
	reads       *reads.Table

	mutex sync.Mutex
	// inodes, actors and tasks have an entry only while it has an open handle or a lock.
	inodes map[model.InodeID]*inode
	actors map[ActorID]*actor
	tasks  map[TaskID]*task
	// sequence orders the grants and changes of the host, and numbers its handles and claims.
	sequence uint64
	// lockSequence is that of the newest grant.
	lockSequence uint64
	// holderCount is the number of holders that have a lock.
	holderCount int
	// orphanedHolders holds those that still have it after their opener has closed a descriptor of its File.
	orphanedHolders set[*holder]
	// dirty holds the handles with unsaved changes.
	dirty set[*openHandle]
	// closing holds those that a close has left unsaved, with the lockSequence of that time.
	closing map[*openHandle]uint64
	// unwarned holds the shared handles whose OnChange has not been called for a lock.
	unwarned set[*openHandle]
	// emptied holds the shared handles that have been truncated to 0 since the last unlock.
	emptied set[*openHandle]
	// lockedRewrites holds the handles whose rewrite began while the host had a lock.
	lockedRewrites map[*openHandle]rewriteStart
	// unreportedLosses holds the files whose next fsync, rename or link must fail for a handle that has been closed.
	unreportedLosses map[model.InodeID]error
	// exclusiveCreators holds the handles whose file was created with O_EXCL, and loses its name with the lease.
	exclusiveCreators set[*openHandle]
	// lostClaimsByHandle has no empty list. lostClaims has those of a release without it, until Restore. It is nil if
	// it is empty, because that release refuses a takeover with any other value.
	lostClaimsByHandle map[*openHandle][]lostClaim
	lostClaims         []lostClaim
	jobs               map[jobKey][]*job
	// lockWaits holds the blocked lock requests. inheritedWaits holds those of Restore until their tasks repeat them.
	lockWaits      map[*lockCall]lockWait
	inheritedWaits map[TaskID]*lockCall
	// idleWorkers has the channel of each goroutine that waits for a task of runInBackground.
	idleWorkers []chan func()
	isClosed    bool
	lookups     recentLookups
	buffers     buffers
}

type set[Element comparable] map[Element]struct{}

func (s *set[Element]) add(element Element) {
	if *s == nil {
		*s = set[Element]{}
	}
	(*s)[element] = struct{}{}
}

// Connect acquires a lease and finds the directory to serve. mux must serve the connections of router.
func Connect(
	ctx context.Context, router *membership.Router, mux *rpc.Mux, config Config, frontEnd FrontEnd,
) (*Session, error) {
	s := NewSession(router, mux, config, frontEnd)
	err := s.remote.Connect(ctx)
	if err != nil {
		return nil, err
	}
	s.Start()
	return s, nil
}

// NewSession does no I/O. The Connect of Remote, or Restore, and then Start must follow.
func NewSession(router *membership.Router, mux *rpc.Mux, config Config, frontEnd FrontEnd) *Session {
	s := &Session{
		config: config, frontEnd: frontEnd, reads: reads.NewTable(reads.DefaultCapacity),
		inodes: map[model.InodeID]*inode{}, actors: map[ActorID]*actor{}, tasks: map[TaskID]*task{},
		closing: map[*openHandle]uint64{}, jobs: map[jobKey][]*job{}, lockWaits: map[*lockCall]lockWait{},
		buffers:          buffers{uploads: map[*handle.Segment]chan struct{}{}},
		unreportedLosses: map[model.InodeID]error{},
		lockedRewrites:   map[*openHandle]rewriteStart{},
	}
	s.remote = remote.NewClient(router, mux, config.Config, observer{s})
	return s
}

// Start begins the background work.
func (s *Session) Start() {
	s.remote.Start()
	s.remote.Go(s.reportProgress)
	s.remote.Go(s.forgetEndedReaders)
}

// Remote returns the transport, which serves the calls that involve no open file.
func (s *Session) Remote() *remote.Client { return s.remote }

// Close waits briefly for the saves of closed files, and gives up the lease with its locks.
func (s *Session) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), remote.CloseTimeout)
	defer cancel()
	s.mutex.Lock()
	_ = s.awaitJobs(ctx, allJobs) // What remains ends with the lease.
	for _, tasks := range s.idleWorkers {
		close(tasks)
	}
	s.idleWorkers, s.isClosed = nil, true
	s.mutex.Unlock()
	s.remote.Close()
}

func (s *Session) nextSequence() uint64 {
	s.sequence++
	return s.sequence
}

func getWallTime() int64 { return time.Now().UnixNano() }
