// Package fuseserver translates the kernel's FUSE requests into calls of a session.Session, and keeps the kernel's
// caches coherent with it. It decides nothing about saves, advances or locks.
//
// The kernel keeps one size and one page cache for each node, and each handle reads its own snapshot, so a node shows
// one handle. An open that finds its node showing another fails with ESTALE, and the kernel's one retry gets a new
// node of the same file. A file's name is looked up at each use. A directory's entry and attributes stay in the kernel
// for the rest of its lease.
//
// One mutex guards all nodes. It is never held during a call to a gateway, or a notification that can block.
package fuseserver

import (
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxBackgroundCount is high so that a RELEASE does not wait behind read-ahead requests.
	maxBackgroundCount = 1024
	// A caller applies a reply to the kernel's caches when it next runs, usually within
	// typicalReplyDelay and at the latest after maxReplyDelay.
	typicalReplyDelay = 20 * time.Millisecond
	maxReplyDelay     = time.Second
)

// Config holds the settings of a mount.
type Config struct {
	// SharesOpens must equal that of the session.
	SharesOpens  bool
	LogsRequests bool
	// Has32BitNumbers keeps inode numbers and the capacity within what programs without large-file support accept.
	Has32BitNumbers bool
}

type server struct {
	fuse.RawFileSystem
	config         Config
	session        *session.Session
	remote         *remote.Client
	device         *fusedev.Device
	isRootSquashed bool
	errorLogging   rate.Sometimes
	aliases        aliasTable

	// copiedBytes is the size of the pageCopies of all nodes.
	copiedBytes      atomic.Int64
	isDroppingCopies atomic.Bool
	// decodedEntryCount is the number of decoded entries of all listings.
	decodedEntryCount atomic.Int64

	mutex sync.Mutex
	nodeTable
	threads threadTable
	// queuedCallDeadline is the latest of any directory, or 0.
	queuedCallDeadline time.Duration
	// pageCachers holds the open nodes with a writer of which the kernel may have pages, and so stores.
	pageCachers map[*node]struct{}
	// activeReaders holds the open nodes without a writer, except those that dropIdleReader has removed.
	activeReaders setByOpener[*node]
	// mappers holds the writable descriptions that have filled a page.
	mappers setByOpener[*description]
	// appenders holds the direct descriptions that were opened for writing with O_APPEND.
	appenders setByOpener[*description]
	// editors holds the direct descriptions that were opened with O_RDWR.
	editors setByOpener[*description]
	// isScanningStores means that scanStores is running.
	isScanningStores bool
	// descriptions and listings hold the open files and directories by their FUSE handle, which lastHandle allocates.
	descriptions map[uint64]*description
	listings     map[uint64]*listing
	lastHandle   uint64
}

// StatFs reports a fixed large capacity, because a bucket has no limit.
func (s *server) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const blockBytes = 4096
	var blockCount, fileCount uint64 = 1 << 41, 1 << 40
	if s.config.Has32BitNumbers {
		blockCount, fileCount = math.MaxInt32, math.MaxInt32
	}
	*out = fuse.StatfsOut{
		Blocks: blockCount, Bfree: blockCount, Bavail: blockCount, Files: fileCount, Ffree: fileCount,
		Bsize: blockBytes, Frsize: blockBytes, NameLen: keymap.MaxNameBytes,
	}
	return fuse.OK
}

func (s *server) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(syscall.ENOTTY)
}

const statusStale = fuse.Status(syscall.ESTALE)

var errnoByCode = map[status.Code]syscall.Errno{
	status.InvalidArgument:  syscall.EINVAL,
	status.PermissionDenied: syscall.EACCES,
	status.NotFound:         syscall.ENOENT,
	status.Stale:            syscall.ENOENT,
	status.AlreadyExists:    syscall.EEXIST,
	status.NotDirectory:     syscall.ENOTDIR,
	status.IsDirectory:      syscall.EISDIR,
	status.NotEmpty:         syscall.ENOTEMPTY,
	status.NameTooLong:      syscall.ENAMETOOLONG,
	status.ReadOnly:         syscall.EROFS,
	status.NoSpace:          syscall.ENOSPC,
	status.TooLarge:         syscall.EFBIG,
	status.WouldBlock:       syscall.EAGAIN,
	status.Archived:         syscall.ENOMEDIUM,
	status.CrossDevice:      syscall.EXDEV,
	status.TooManyLinks:     syscall.EMLINK,
	status.Unsupported:      syscall.ENOTSUP,
}

// convertError returns the errno of err. It logs the errors whose cause an errno cannot tell.
func (s *server) convertError(err error) fuse.Status {
	switch {
	case err == nil:
		return fuse.OK
	case errors.Is(err, remote.ErrInterrupted):
		return fuse.EINTR
	case errors.Is(err, session.ErrNeverSaved):
		return fuse.EBUSY
	case errors.Is(err, session.ErrDeadlock):
		return fuse.Status(syscall.EDEADLK)
	case errors.Is(err, errAccessDenied):
		return fuse.EACCES
	case errors.Is(err, errNeedsOtherNode), errors.Is(err, errOutdatedEntry):
		return statusStale
	case errors.Is(err, errNotOwner):
		return fuse.EPERM
	}
	errno, isKnown := errnoByCode[status.GetCode(err)]
	if !isKnown {
		errno = syscall.EIO
	}
	switch errno {
	case syscall.EIO, syscall.ENOMEDIUM, syscall.ENOTSUP, syscall.EACCES, syscall.EINVAL:
		s.errorLogging.Do(func() { slog.Warn("a file operation failed", "errno", errno, "error", err) })
	}
	return fuse.Status(errno)
}

// convertQueryError is convertError for a call of the session that does not name the caller of header. A program can
// take the timeout of a query for an answer, so the session must fail that program's locked handles.
func (s *server) convertQueryError(header *fuse.InHeader, err error) fuse.Status {
	if err != nil && remote.IsOutcomeUnknown(err) {
		s.session.RecordTimeout(newCaller(header, 0))
	}
	return s.convertError(err)
}
