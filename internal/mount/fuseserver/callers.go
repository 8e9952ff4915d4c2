package fuseserver

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// For FUSE, a session.ActorID is the id of a process and a session.TaskID that of a thread.

func getThread(header *fuse.InHeader) caller.Thread { return caller.Thread(header.Pid) }

func newCaller(header *fuse.InHeader, lockOwner uint64) session.Caller {
	return session.Caller{
		Actor: session.ActorID(getThread(header).GetProcess()), Task: session.TaskID(header.Pid),
		LockOwner: lockOwner, User: model.MakeUser(header.Uid), Group: header.Gid,
	}
}

func getOpener(file *session.File) caller.Thread { return caller.Thread(file.GetOpener()) }

// Processes is the session.FrontEnd of a mount.
type Processes struct {
	// startTime is that of the mount, on clock.Now.
	startTime time.Duration
	// ages is a direct-mapped cache. An entry is a process id above one bit, which says that it precedes the mount.
	// The reuse of an id can only make a process count as older, which is safe.
	ages [1024]atomic.Uint64
}

// NewProcesses precedes the first request.
func NewProcesses() *Processes { return &Processes{startTime: clock.Now()} }

// HasEnded implements session.FrontEnd.
func (*Processes) HasEnded(actor session.ActorID) bool { return !caller.Thread(actor).IsRunning() }

// PrecedesSession implements session.FrontEnd.
func (p *Processes) PrecedesSession(actor session.ActorID) bool {
	slot := &p.ages[int(actor)%len(p.ages)]
	entry := slot.Load()
	if entry>>1 != uint64(actor) {
		entry = uint64(actor) << 1
		if caller.Thread(actor).GetStartTime() <= p.startTime {
			entry |= 1
		}
		slot.Store(entry)
	}
	return entry&1 != 0 || actor == 0
}

// ListAncestors implements session.FrontEnd.
func (*Processes) ListAncestors(actor session.ActorID) (ancestors []session.ActorID) {
	ancestry := caller.Thread(actor).ListAncestry()
	for _, process := range ancestry[min(1, len(ancestry)):] {
		ancestors = append(ancestors, session.ActorID(process))
	}
	return ancestors
}

// IsKilled implements session.FrontEnd.
func (*Processes) IsKilled(writer session.Caller) bool {
	if writer.Task != 0 {
		return caller.Thread(writer.Task).IsKilled()
	}
	return caller.Thread(writer.Actor).HasFatalSignal()
}

// MayActFor implements session.FrontEnd.
func (*Processes) MayActFor(actor session.ActorID, claim session.Claim) bool {
	return newFamily(claim).HasMember(caller.Thread(actor))
}

// SelectInheritedClaims implements session.FrontEnd.
func (*Processes) SelectInheritedClaims(actor session.ActorID, claims []session.Claim) []session.Claim {
	oldest := slices.MinFunc(claims, func(a, b session.Claim) int { return cmp.Compare(a.OpenTime, b.OpenTime) })
	mayHaveInherited := caller.Thread(actor).NewInheritanceCheck(oldest.OpenTime)
	return slices.DeleteFunc(claims, func(claim session.Claim) bool { return !mayHaveInherited(newFamily(claim)) })
}

// HasDescriptor implements session.FrontEnd.
func (*Processes) HasDescriptor(actor session.ActorID, claim session.Claim) bool {
	return len(caller.Thread(actor).ListDescriptors(claim.InodeNumber)) > 0
}

func newFamily(claim session.Claim) caller.Family {
	return caller.Family{
		Opener: caller.Thread(claim.Opener), Locker: caller.Thread(claim.Locker),
		Inode: claim.InodeNumber, OpenTime: claim.OpenTime,
	}
}

// peerPollInterval is how often a change looks whether another mount of the host has renewed its caller's lock.
const peerPollInterval = 20 * time.Millisecond

var errPeerLockUnknown = status.Errorf(status.Unavailable,
	"a lock of the process on another mount of the host was not renewed within the timeout")

// claimRegistry is the session.ClaimRegistry of a mount.
type claimRegistry struct {
	shared         caller.LockRegistry
	refusalLogging rate.Sometimes

	mutex            sync.Mutex
	registrationByID map[uint64]caller.Registration
}

// ReserveClaim implements session.ClaimRegistry.
func (r *claimRegistry) ReserveClaim() error {
	err := r.shared.ReserveSlots()
	if err == nil {
		return nil
	}
	r.refusalLogging.Do(func() { slog.Warn("new locks and exclusive creates are refused", "error", err) })
	return status.Errorf(status.NoSpace, "the host cannot record another lock holder: %v", err)
}

// RecordClaim implements session.ClaimRegistry. A claim that changes is listed at all times.
func (r *claimRegistry) RecordClaim(claim session.Claim, state session.ClaimState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.registrationByID[claim.ID]
	delete(r.registrationByID, claim.ID)
	if state != session.ClaimEnded {
		r.registrationByID[claim.ID] = r.shared.Add(newFamily(claim), state == session.ClaimLost)
	}
	r.shared.Remove(previous)
}

// AwaitPeerClaims implements session.ClaimRegistry.
func (r *claimRegistry) AwaitPeerClaims(ctx context.Context, actors []session.ActorID) (time.Duration, error) {
	processes := make([]caller.Thread, len(actors))
	for index, actor := range actors {
		processes[index] = caller.Thread(actor)
	}
	for {
		deadline, hasLostLock := r.shared.CheckPeers(processes...)
		switch {
		case hasLostLock:
			return 0, remote.ErrLockLost
		case deadline > 0:
			return deadline, nil
		case clock.Sleep(ctx, peerPollInterval) != nil:
			return 0, errPeerLockUnknown
		}
	}
}
