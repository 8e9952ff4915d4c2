package fuseserver

import (
	"math"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

var typeByLockMode = [...]uint32{
	model.LockNone: syscall.F_UNLCK, model.LockShared: syscall.F_RDLCK, model.LockExclusive: syscall.F_WRLCK,
}

func (d *description) convertLock(input *fuse.LkIn) model.Lock {
	lock := model.Lock{
		Owner: d.convertOwner(input.Owner), Flock: input.LkFlags&fuse.LK_FLOCK != 0, PID: input.Lk.Pid,
		Mode:  model.LockMode(slices.Index(typeByLockMode[:], input.Lk.Typ)),
		Start: input.Lk.Start, End: input.Lk.End + 1,
	}
	if input.Lk.End >= math.MaxInt64 {
		lock.End = model.LockEnd
	}
	return lock
}

func (s *server) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	opened := s.getDescription(input.Fh)
	lock := opened.convertLock(input)
	lock, err := opened.file.TestLock(newCaller(&input.InHeader, lock.Owner), lock)
	out.Lk = fuse.FileLock{
		Typ: typeByLockMode[lock.Mode], Start: lock.Start, End: min(lock.End-1, math.MaxInt64), Pid: lock.PID,
	}
	return s.convertError(err)
}

func (s *server) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status { return s.setLock(input, nil) }

func (s *server) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return s.setLock(input, interrupt)
}

func (s *server) setLock(input *fuse.LkIn, interrupt <-chan struct{}) fuse.Status {
	header, opened := &input.InHeader, s.getDescription(input.Fh)
	thread, lock := getThread(header), opened.convertLock(input)
	s.dropGuardedPages(thread)
	locker := newCaller(header, lock.Owner)
	opened.applyKills(locker.Actor)
	options := session.LockOptions{Interrupt: interrupt, CoversFile: s.newCoverageCheck(thread, opened.node)}
	err := opened.file.SetLock(locker, lock, options)
	if lock.Mode == model.LockNone {
		// Java unlocks before it closes a channel, and omits the close after an error, so it would stay fenced.
		if status.Is(err, status.Fenced) && opened.informedThread.Load() == header.Pid {
			err = nil
		}
	} else if err == nil {
		opened.informedThread.Store(0)
		s.expireAttributes(opened.node)
		s.dropSharedPages(opened)
		s.refreshGuardedFiles(locker, opened.node, lock)
	}
	s.announceAdvances(opened.node, thread)
	if code := s.convertError(opened.recordFencing(header, err)); code != fuse.Status(syscall.ENOSPC) {
		return code
	}
	return fuse.Status(syscall.ENOLCK)
}

// recordFencing notes whether err tells the caller of header that d is fenced. It returns err.
func (d *description) recordFencing(header *fuse.InHeader, err error) error {
	if status.Is(err, status.Fenced) {
		d.informedThread.Store(header.Pid)
	}
	return err
}

// expireAttributes makes the next fstat a request for each node of the file of locked. The previous holder can have
// removed that file, or changed its attributes.
func (s *server) expireAttributes(locked *node) {
	// The attributes of a file with many waiters are no longer cached, or each grant would expire them all.
	const maxCachingNodeCount = 64
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range locked.siblings.open {
		if len(locked.siblings.open) > maxCachingNodeCount {
			s.markChanged(target)
		} else if !target.hasChanged.Load() {
			s.device.InvalidateAttributes(target.id)
		}
	}
}
