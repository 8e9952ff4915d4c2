package fusefs

import (
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
)

func (fs *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	fs.mutex.Lock()
	opened := fs.descriptions[input.Fh]
	if input.ReadFlags&fuse.READ_LOCKOWNER == 0 { // only direct reads name their process
		opened.node.hasPages = true
	}
	fs.mutex.Unlock()
	byteCount, err := opened.handle.ReadAt(buffer[:input.Size], input.Offset)
	return fuse.ReadResultData(buffer[:byteCount]), fs.convertError(err)
}

func (fs *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	opened := fs.getDescription(input.Fh)
	owner, offset := client.UnknownOwner, input.Offset
	if input.WriteFlags&fuse.WRITE_LOCKOWNER != 0 {
		owner = client.Owner(input.LockOwner)
	}
	isWriteback := input.WriteFlags&fuse.WRITE_CACHE != 0
	if input.Flags&syscall.O_APPEND != 0 && !isWriteback {
		offset = client.AppendOffset
	}
	var err error
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		err = fs.removePrivileges(&input.InHeader, opened.handle.GetStat())
	}
	if err == nil {
		err = opened.handle.WriteAt(owner, data, offset)
	}
	if err == nil && opened.isDirect && input.Flags&syscall.O_DSYNC != 0 && !isWriteback {
		err = opened.handle.Save()
	}
	return uint32(len(data)), fs.convertError(err)
}

// Fallocate reserves nothing, because a bucket has no limit.
func (fs *fileSystem) Fallocate(_ <-chan struct{}, input *fuse.FallocateIn) fuse.Status {
	handle, end := fs.getDescription(input.Fh).handle, input.Offset+input.Length
	var err error
	switch input.Mode &^ unix.FALLOC_FL_KEEP_SIZE {
	case 0:
	case unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE:
		err = handle.ZeroRange(input.Offset, end)
	default:
		return fuse.ENOTSUP
	}
	if err == nil && input.Mode&unix.FALLOC_FL_KEEP_SIZE == 0 {
		err = handle.ExtendTo(end)
	}
	return fs.convertError(err)
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	return fs.convertError(fs.getDescription(input.Fh).handle.Save())
}

func (fs *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	return fs.convertError(fs.getDescription(input.Fh).handle.Flush(getThread(&input.InHeader), client.Owner(input.LockOwner)))
}

var typeByLockMode = [...]uint32{model.LockNone: syscall.F_UNLCK, model.LockShared: syscall.F_RDLCK, model.LockExclusive: syscall.F_WRLCK}

func convertLock(input *fuse.LkIn) model.Lock {
	lock := model.Lock{Owner: input.Owner, Flock: input.LkFlags&fuse.LK_FLOCK != 0, Start: input.Lk.Start, End: input.Lk.End + 1, PID: input.Lk.Pid}
	if input.Lk.End >= math.MaxInt64 {
		lock.End = model.LockEnd
	}
	for mode, lockType := range typeByLockMode {
		if lockType == input.Lk.Typ {
			lock.Mode = model.LockMode(mode)
		}
	}
	return lock
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	lock, err := fs.getDescription(input.Fh).handle.TestLock(getThread(&input.InHeader), convertLock(input))
	out.Lk = fuse.FileLock{Typ: typeByLockMode[lock.Mode], Start: lock.Start, End: min(lock.End-1, math.MaxInt64), Pid: lock.PID}
	return fs.convertError(err)
}

func (fs *fileSystem) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.setLock(input, nil)
}

func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.setLock(input, interrupt)
}

func (fs *fileSystem) setLock(input *fuse.LkIn, interrupt <-chan struct{}) fuse.Status {
	handle, target := fs.getDescription(input.Fh).handle, fs.copyNode(input.NodeId)
	if target.isWritable && target.hasPages {
		fs.device.InvalidatePages(target.id) // mapped stores belong to the save that an unlock makes
	}
	generation := handle.GetGeneration()
	err := handle.SetLock(convertLock(input), client.LockOptions{
		Thread: getThread(&input.InHeader), Description: client.Description(input.Fh), Interrupt: interrupt,
	})
	if handle.GetGeneration() != generation && handle == target.handle {
		fs.mutex.Lock()
		fs.nodes[target.id].stat = handle.GetStat()
		fs.mutex.Unlock()
		fs.device.InvalidatePages(target.id)
	}
	if code := fs.convertError(err); code != fuse.Status(syscall.ENOSPC) {
		return code
	}
	return fuse.Status(syscall.ENOLCK)
}
