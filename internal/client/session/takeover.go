package session

import (
	"fmt"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/reads"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

// A Session can pass to another process while nothing runs in it except blocked lock requests. Those keep their
// position in the gateway's queue: the front end repeats each call, which then continues the wait.

// State is the root of the object graph of a Session.
type State struct {
	session   *Session
	remote    remote.State
	readsSeed *uint64
	// appenders have a running timer, and segmentOwners are those of buffers.owners.
	appenders, segmentOwners []*openHandle
}

// lockWait describes a blocked request. waiterID is 0 if it is not queued, and will be repeated after a pause.
type lockWait struct {
	waiterID uint64
	file     model.FileRef
	isNested bool
}

// NewState returns the State into which that of another Session is decoded.
func (s *Session) NewState() State {
	return State{session: s, remote: s.remote.NewState(), readsSeed: reads.GetSeed()}
}

// ProbeSplitAppends reports whether a handle waits for the next part of an O_APPEND call, and starts its ProbeEnd.
func (s *Session) ProbeSplitAppends() (hasCall bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for h := range s.dirty {
		h.probeAppendCall()
		hasCall = hasCall || h.writing.call != nil
	}
	return hasCall
}

// Suspend blocks all calls and background work until resume. callCount is the number of calls that the front end has
// in progress. It fails with objectgraph.ErrBusy unless each of them is a blocked lock request.
func (s *Session) Suspend(callCount int) (state State, resume func(), err error) {
	state = s.NewState()
	remoteState, resumeRemote, err := s.remote.Suspend()
	if err != nil {
		return state, nil, err
	}
	s.mutex.Lock()
	resume = func() {
		s.mutex.Unlock()
		resumeRemote()
	}
	err = s.checkIdle(callCount)
	if err != nil {
		resume()
		return state, nil, err
	}
	s.reads.Shrink()
	state.remote = remoteState
	for h := range s.dirty {
		if h.writing.timer != nil {
			state.appenders = append(state.appenders, h)
		}
	}
	for owner := s.buffers.owners.Front(); owner != nil; owner = owner.Next() {
		state.segmentOwners = append(state.segmentOwners, owner.Value.(*openHandle))
	}
	return state, resume, nil
}

// checkIdle finds the common reasons for objectgraph.ErrBusy sooner than an encoding does.
func (s *Session) checkIdle(callCount int) error {
	for call := range s.lockWaits {
		select {
		case <-call.options.Interrupt:
			return fmt.Errorf("%w: an interrupted lock request is being withdrawn", objectgraph.ErrBusy)
		default:
		}
	}
	if callCount != len(s.lockWaits) || len(s.jobs) > 0 || len(s.buffers.uploads) > 0 {
		return fmt.Errorf("%w: %d calls, %d background saves or unlocks and %d uploads are running", objectgraph.ErrBusy,
			callCount-len(s.lockWaits), len(s.jobs[allJobs]), len(s.buffers.uploads))
	}
	return nil
}

// Restore follows the decoding of t, once its former Session can no longer resume.
func (t *State) Restore() {
	s := t.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.remote.Restore()
	for _, h := range t.segmentOwners {
		h.writing.element = s.buffers.owners.PushBack(h)
		s.buffers.allocatedBytes += cap(h.writing.segment.Data)
	}
	for _, h := range t.appenders {
		h.startAppendTimer()
	}
	for _, lost := range s.lostClaims {
		s.indexLostClaim(lost)
	}
	s.lostClaims = nil
	s.inheritedWaits = map[TaskID]*lockCall{}
	for call := range s.lockWaits {
		s.inheritedWaits[call.caller.Task] = call
	}
}

// SetChangeObserver gives a restored File the OnChange of its OpenOptions. It precedes Restore.
func (f *File) SetChangeObserver(onChange func()) { f.onChange = onChange }

// waitUnlocked is callUnlocked for the time in which c has no turn and waits for another owner.
func (c *lockCall) waitUnlocked(wait lockWait, call func() error) error {
	s := c.file.session
	if c.options.Interrupt != nil {
		s.lockWaits[c] = wait
		defer delete(s.lockWaits, c)
	}
	return s.callUnlocked(call)
}

// runOrResume is run, unless c repeats a call that was blocked at the takeover.
func (c *lockCall) runOrResume() error {
	s := c.file.session
	inherited := s.inheritedWaits[c.caller.Task]
	if inherited == nil {
		return c.run()
	}
	wait := s.lockWaits[inherited]
	delete(s.inheritedWaits, c.caller.Task)
	delete(s.lockWaits, inherited)
	c.holder, c.mayBeGranted = inherited.holder, inherited.mayBeGranted
	err := c.resumeWait(wait)
	if err == nil { // A request that the queue has granted is granted again at once.
		err = c.acquire(s.remote.NewCallContext())
	}
	c.holder.acquireCount--
	c.finish()
	if c.holder.lease.CanRetry(err) {
		return c.run()
	}
	return err
}

// resumeWait returns nil, without the turn, once the gateway's queue no longer has the request.
func (c *lockCall) resumeWait(wait lockWait) error {
	if wait.waiterID == 0 {
		return nil
	}
	c.request = &protocol.LockRequest{
		ID: model.RequestID{Epoch: c.holder.lease.Epoch()}, File: wait.file, Lock: c.lock, WaiterID: wait.waiterID,
		GrantedWaiterID: c.holder.GrantedWaiterID,
	}
	reply, err := c.awaitGrant(wait.isNested)
	if err != nil {
		return err
	}
	if reply != nil {
		c.mayBeQueued = false
		c.holder.RecordGrant(c.request, reply)
	}
	c.releaseTurn()
	return nil
}
