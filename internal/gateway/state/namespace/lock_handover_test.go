package namespace_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The model runs the real state machine under every interleaving of three hosts that lock, save and
// unlock one file. A request applies at any time after it was sent, which covers its loss in a leader
// change and its retry. A grant arrives at any time after the leader has planned it or the holder has
// sent its secret, or never.

var (
	errTwoHolders = errors.New("two hosts hold the lock")
	errLostUpdate = errors.New("a holder did not start from the previous holder's save")
	errNotFenced  = errors.New("a save applied after its lease had expired")
	errStuckLock  = errors.New("a lock or a waiter remains although no host can proceed")
)

type lockerPhase uint8

const (
	phaseIdle lockerPhase = iota
	phaseWaiting
	phaseHolding
	phaseSaved
)

// locker is the state of one host. Its requests are identified by their sequence numbers.
type locker struct {
	phase                     lockerPhase
	remainingLockCount        int
	sequence                  uint64
	waiterID, grantedWaiterID uint64
	// unlockSequence is that of the last final unlock, of which a duplicate can arrive at any time.
	unlockSequence, unlockWaiterID uint64
	isUnlockPending                bool
	// earlyWaiterID and earlyRevision describe an early grant in transit.
	earlyWaiterID           uint64
	revision, earlyRevision model.Revision
	// offer is the grant that the holder's secret completes.
	offer     lockOffer
	isExpired bool
}

type lockOffer struct {
	epoch    model.LeaseEpoch
	waiterID uint64
	revision model.Revision
}

func makeOffer(handover *namespace.Handover) lockOffer {
	return lockOffer{handover.Epoch, handover.WaiterID, handover.Grant.Snapshot.Stat.Revision}
}

// handoverRules switches off one rule of the protocol.
type handoverRules struct{ locksBeforeUnlockApplies, omitsGrantedWaiterID bool }

type handoverModel struct {
	handoverRules
	simulation
	hosts    [3]*host
	file     *protocol.FileReply
	target   model.Location
	location model.Location
	lockers  [3]locker
}

func (m *handoverModel) getHost(index int) *host {
	current := *m.hosts[index]
	current.simulation = &m.simulation
	return &current
}

func (m *handoverModel) newCommand(index int, mode model.LockMode, sequence uint64) namespace.LockCommand {
	h := m.hosts[index]
	return namespace.LockCommand{Origin: h.origin, Request: protocol.LockRequest{
		ID: model.RequestID{Epoch: h.epoch, Slot: uint16(sequence), Sequence: sequence}, File: getRef(m.file),
		Lock: model.Lock{Epoch: h.epoch, Flock: true, Mode: mode, End: model.LockEnd},
	}}
}

func (m *handoverModel) newUnlock(index int) namespace.LockCommand {
	l := &m.lockers[index]
	command := m.newCommand(index, model.LockNone, l.unlockSequence)
	command.Request.IsFinal, command.Request.GrantedWaiterID = true, l.unlockWaiterID
	return command
}

func (m *handoverModel) requestLock(index int, isBlocking bool) error {
	l := &m.lockers[index]
	if l.phase != phaseIdle || l.remainingLockCount == 0 || l.isUnlockPending && !m.locksBeforeUnlockApplies {
		return nil
	}
	l.remainingLockCount--
	l.sequence++
	command := m.newCommand(index, model.LockExclusive, l.sequence)
	if l.waiterID = l.sequence; isBlocking {
		command.Request.WaiterID = l.waiterID
	}
	if reply, err := runMutation(m.getHost(index), namespace.SetLock, command); err == nil {
		l.receiveReply(reply, phaseWaiting)
	}
	return nil
}

func (l *locker) receiveReply(reply *protocol.FileReply, phaseIfQueued lockerPhase) {
	if l.phase, l.revision = phaseHolding, reply.Snapshot.Stat.Revision; reply.Outcome == protocol.OutcomeQueued {
		l.phase = phaseIfQueued
	}
}

func (m *handoverModel) cancelRequest(index int) error {
	if l := &m.lockers[index]; l.phase == phaseWaiting && !l.isExpired {
		l.sequence++
		command := m.newCommand(index, model.LockExclusive, l.sequence)
		command.Request.WaiterID, command.Request.Cancel = l.waiterID, true
		reply, err := runMutation(m.getHost(index), namespace.SetLock, command)
		if err != nil {
			return err
		}
		l.receiveReply(reply, phaseIdle)
	}
	return nil
}

func (m *handoverModel) awaitGrant(index int) error {
	if l := &m.lockers[index]; l.phase == phaseWaiting {
		command := m.newCommand(index, model.LockExclusive, l.waiterID)
		command.Request.WaiterID, command.Request.File.Location = l.waiterID, m.location
		if result, err := namespace.AwaitLock.Call(context.Background(), m, m.location.Directory.Home(),
			&command); err == nil {
			l.receiveReply(&result.Reply, phaseWaiting)
		}
	}
	return nil
}

func (m *handoverModel) planEarlyGrant(index int) error {
	if m.lockers[index].unlockSequence == 0 {
		return nil
	}
	handover, err := namespace.PlanHandover.Call(context.Background(), m, m.file.Location.Directory.Home(),
		new(m.newUnlock(index)))
	if err == nil {
		m.sendEarlyGrant(makeOffer(handover))
	}
	return err
}

func (m *handoverModel) sendEarlyGrant(offer lockOffer) {
	for index := range m.lockers {
		if l := &m.lockers[index]; m.hosts[index].epoch == offer.epoch {
			l.earlyWaiterID, l.earlyRevision = offer.waiterID, offer.revision
		}
	}
}

func (m *handoverModel) offerLock(index int) error {
	if l, home := &m.lockers[index], m.file.Location.Directory.Home(); l.phase == phaseSaved {
		view := &statemachine.View{Reader: m.States[home], Shard: home, ShardCount: shardCount}
		l.offer = makeOffer(namespace.FindHandover(view, new(m.newCommand(index, model.LockExclusive, 0))))
	}
	return nil
}

func (m *handoverModel) receiveEarlyGrant(index int) error {
	if l := &m.lockers[index]; l.phase == phaseWaiting && l.earlyWaiterID == l.waiterID {
		if l.phase, l.revision = phaseHolding, l.earlyRevision; !m.omitsGrantedWaiterID {
			l.grantedWaiterID = l.waiterID
		}
	}
	return nil
}

func (m *handoverModel) saveEdit(index int, unlocks, plansHandover bool) error {
	l := &m.lockers[index]
	if l.phase != phaseHolding {
		return nil
	}
	l.sequence++
	h, unlock := m.getHost(index), m.newCommand(index, model.LockNone, l.sequence).Request
	request := h.newSave(m.file, 0, "y")
	if request.ID, request.Base, l.phase = unlock.ID, l.revision, phaseSaved; unlocks {
		request.Unlock, request.GrantedWaiterID, l.phase = &unlock.Lock, l.grantedWaiterID, phaseIdle
	} else if plansHandover {
		request.Handover, request.GrantedWaiterID = &protocol.HandoverPlan{Lock: model.Lock{Flock: true}}, l.grantedWaiterID
	}
	switch reply, err := h.trySave(request); {
	case l.isExpired != status.Is(err, status.Fenced):
		return errNotFenced
	case err == nil && reply.Outcome != protocol.OutcomeApplied:
		return errLostUpdate
	}
	return nil
}

func (m *handoverModel) sendUnlock(index int) error {
	if l := &m.lockers[index]; l.phase == phaseSaved && !l.isUnlockPending {
		l.sequence++
		m.sendEarlyGrant(l.offer)
		l.offer = lockOffer{}
		l.phase, l.isUnlockPending, l.unlockSequence, l.unlockWaiterID = phaseIdle, true, l.sequence, l.grantedWaiterID
	}
	return nil
}

func (m *handoverModel) commitUnlock(index int) (err error) {
	if l := &m.lockers[index]; l.isUnlockPending && !l.isExpired {
		l.isUnlockPending = false
		_, err = runMutation(m.getHost(index), namespace.SetLock, m.newUnlock(index))
	}
	return err
}

// hasFault limits each run to one expiry or one rename.
func (m *handoverModel) hasFault() bool {
	return m.location == m.target || m.lockers[0].isExpired || m.lockers[1].isExpired || m.lockers[2].isExpired
}

func (m *handoverModel) expireHost(index int) error {
	if !m.hasFault() {
		m.lockers[index].isExpired = true
		m.getHost(index).expireLease()
		m.DeliverAll()
	}
	return nil
}

func (m *handoverModel) moveFile(index int) error {
	if m.hasFault() || index > 0 {
		return nil
	}
	h := m.getHost(index)
	h.sequence, m.location = model.SlotCount-1, m.target
	return h.renameEntry(m.file.Location, m.target)
}

// A fair run eventually takes each of the progressSteps. The optionalSteps may never happen.
var (
	progressSteps = []func(*handoverModel, int) error{
		func(m *handoverModel, index int) error { return m.requestLock(index, true) },
		func(m *handoverModel, index int) error { return m.saveEdit(index, false, false) },
		(*handoverModel).awaitGrant, (*handoverModel).sendUnlock, (*handoverModel).commitUnlock,
	}
	optionalSteps = []func(*handoverModel, int) error{
		func(m *handoverModel, index int) error { return m.requestLock(index, false) },
		func(m *handoverModel, index int) error { return m.saveEdit(index, true, false) },
		func(m *handoverModel, index int) error { return m.saveEdit(index, false, true) },
		(*handoverModel).planEarlyGrant, (*handoverModel).receiveEarlyGrant, (*handoverModel).cancelRequest,
		(*handoverModel).offerLock, (*handoverModel).expireHost, (*handoverModel).moveFile,
	}
)

type handoverState struct {
	lockers  [3]locker
	location model.Location
	revision model.Revision
	// queue lists the holder and then the waiters.
	queue [4]model.LeaseEpoch
}

func (m *handoverModel) getState() (state handoverState, holderCount int) {
	state = handoverState{
		lockers: m.lockers, location: m.location, revision: m.getHost(0).openFile(m.location).Snapshot.Stat.Revision,
	}
	for index, lock := range mustCall(&m.simulation, namespace.ListLocks.Operation, m.location.Directory.Home(),
		&wire.Empty{}).Locks {
		state.queue[index] = lock.Lock.Epoch
	}
	for index := range state.lockers {
		// Only the equality of ids affects later steps, and only a holder's revision.
		l := &state.lockers[index]
		if l.phase != phaseWaiting || l.earlyWaiterID != l.waiterID {
			l.earlyRevision = 0
		}
		if l.phase != phaseHolding {
			l.revision = 0
		}
		for _, id := range []*uint64{&l.grantedWaiterID, &l.unlockWaiterID} {
			if *id != l.waiterID {
				*id = 0
			}
			*id = min(*id, 1)
		}
		if l.sequence, l.waiterID, l.earlyWaiterID, l.unlockSequence = 0, 0, 0, min(l.unlockSequence,
			1); l.phase >= phaseHolding && !l.isExpired {
			holderCount++
		}
	}
	return state, holderCount
}

func (m *handoverModel) exploreFrom(state handoverState, visited map[handoverState]bool) error {
	visited[state] = true
	canProgress := false
	for stepIndex, step := range append(progressSteps, optionalSteps...) {
		for index := range m.lockers {
			next := *m
			next.Simulator = m.Clone()
			if err := step(&next, index); err != nil {
				return err
			}
			if next.Events = nil; next.lockers == m.lockers && next.location == m.location {
				continue
			}
			canProgress = canProgress || stepIndex < len(progressSteps)
			nextState, holderCount := next.getState()
			if holderCount > 1 {
				return errTwoHolders
			}
			if !visited[nextState] {
				if err := next.exploreFrom(nextState, visited); err != nil {
					return err
				}
			}
		}
	}
	if !canProgress && state.queue[0] != 0 {
		return errStuckLock
	}
	return nil
}

func newHandoverModel(t *testing.T, rules handoverRules) *handoverModel {
	s := newSimulation(t)
	m := &handoverModel{
		handoverRules: rules, simulation: *s, hosts: [3]*host{s.addHost("h0"), s.addHost("h1"), s.addHost("h2")},
		location: scan,
	}
	m.file, m.target = m.hosts[0].createFile(scan, "x"), locate(m.hosts[0].createRemoteDirectory(), "moved")
	sequence := m.hosts[0].sequence
	m.lockers = [3]locker{
		{remainingLockCount: 2, sequence: sequence}, {remainingLockCount: 1, sequence: sequence},
		{remainingLockCount: 1, sequence: sequence},
	}
	return m
}

func exploreHandovers(t *testing.T, rules handoverRules) error {
	m, visited := newHandoverModel(t, rules), map[handoverState]bool{}
	state, _ := m.getState()
	err := m.exploreFrom(state, visited)
	t.Logf("visited %d states", len(visited))
	return err
}

func TestP5HoldsInEveryInterleavingOfEarlyGrants(t *testing.T) {
	require.NoError(t, exploreHandovers(t, handoverRules{}))
}

func TestEarlyGrantsNeedEachRuleOfTheHosts(t *testing.T) {
	require.ErrorIs(t, exploreHandovers(t, handoverRules{omitsGrantedWaiterID: true}), errStuckLock)
	require.Contains(t, []error{errTwoHolders, errLostUpdate},
		exploreHandovers(t, handoverRules{locksBeforeUnlockApplies: true}))
}

func TestSaveThatOvertakesTheUnlockStillOffersTheLock(t *testing.T) {
	m := newHandoverModel(t, handoverRules{})
	require.NoError(t, errors.Join(m.requestLock(0, true), m.requestLock(1, true), m.requestLock(2, true)))
	require.NoError(t, errors.Join(m.saveEdit(0, false, true), m.offerLock(0), m.sendUnlock(0)))
	require.NoError(t, errors.Join(m.receiveEarlyGrant(1), m.saveEdit(1, false, true), m.offerLock(1)))
	require.Equal(t, m.hosts[2].epoch, m.lockers[1].offer.epoch)
}

func BenchmarkHandover(b *testing.B) {
	for _, waiterCount := range []int{1, 400, 10_000} {
		b.Run(fmt.Sprint(waiterCount), func(b *testing.B) {
			h := newSimulation(b).addHost("h0")
			file := h.createFile(scan, "x")
			setLock := func(owner int, mode model.LockMode) {
				request := h.newLock(file, mode, 0, model.LockEnd)
				if request.Lock.Owner, h.Events = uint64(owner), nil; mode != model.LockNone {
					request.WaiterID = h.sequence
				}
				mustCall(h.simulation, namespace.SetLock.Operation, root.Home(),
					&namespace.LockCommand{Origin: h.origin, Request: request})
			}
			for owner := range waiterCount + 1 {
				setLock(owner, model.LockExclusive)
			}
			for owner := 0; b.Loop(); owner++ {
				setLock(owner, model.LockNone)
				setLock(owner+waiterCount+1, model.LockExclusive)
			}
		})
	}
}
