// Package fusefs owns the translation between the kernel's FUSE requests and package client, and
// the coherence of the kernel's caches.
//
// The kernel keeps a file's size and pages per node, and each handle reads its own snapshot, so a
// node has at most one handle. An open that finds its node in use fails with ESTALE, and the
// kernel's one retry gets a new node with the same inode number. Each name is looked up at each
// use. A directory's attributes stay in the kernel for the rest of its lease.
package fusefs

import (
	"context"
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
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/process"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// maxBackgroundCount is high so that a RELEASE does not wait behind read-ahead requests.
const maxBackgroundCount = 1024

// Options holds the settings of Serve.
type Options struct {
	LogsRequests bool
	// Has32BitNumbers keeps inode numbers and the capacity within the limits of programs without large-file support.
	Has32BitNumbers bool
}

type fileSystem struct {
	fuse.RawFileSystem
	options      Options
	aliases      aliasTable
	client       *client.Client
	device       *fusedev.Device
	errorLogging rate.Sometimes
	// copiedBytes is the size of the pageCopies of all nodes.
	copiedBytes      atomic.Int64
	isDroppingCopies atomic.Bool
	// decodedEntryCount is the number of decoded entries of all listings.
	decodedEntryCount atomic.Int64

	mutex sync.Mutex
	nodeTable
	open             openNodes
	numbers          numberTable
	openLookups      openLookups
	retries          map[process.Thread]retry
	directoryLookups directoryLookups
	descriptions     map[uint64]*description
	listings         map[uint64]*listing
	descriptionCount uint64
}

// Serve presents host on device until it is unmounted or ctx ends.
func Serve(ctx context.Context, device *fusedev.Device, host *client.Client, options Options) error {
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		options:       options,
		numbers:       newNumberTable(),
		client:        host,
		device:        device,
		errorLogging:  rate.Sometimes{First: 10, Interval: time.Second},
		open:          newOpenNodes(),
		retries:       map[process.Thread]retry{},
		descriptions:  map[uint64]*description{},
		listings:      map[uint64]*listing{},
	}
	fs.addRoot(host.Root().Location, new(host.GetInitialRootStat()))
	fs.assignNumber(fs.nodes[fuse.FUSE_ROOT_ID])
	host.SetFrontEnd(fs)
	device.ObserveTimeouts(func(thread uint32) { host.FailLockedHandles(process.Thread(thread)) })
	return device.Serve(ctx, fs.addVersions(), fuse.MountOptions{
		Name:                 "duplexfs",
		Debug:                options.LogsRequests,
		MaxBackground:        maxBackgroundCount,
		EnableLocks:          true,
		DisableReadDirPlus:   true,
		ExtraCapabilities:    fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_NO_EXPORT_SUPPORT,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
}

// StatFs reports a fixed large capacity, because a bucket has no limit.
func (fs *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const blockBytes = 4096
	blockCount, fileCount := uint64(1<<41), uint64(1<<40)
	if fs.options.Has32BitNumbers {
		blockCount, fileCount = math.MaxInt32, math.MaxInt32
	}
	*out = fuse.StatfsOut{
		Blocks: blockCount, Bfree: blockCount, Bavail: blockCount, Files: fileCount, Ffree: fileCount,
		Bsize: blockBytes, Frsize: blockBytes, NameLen: keymap.MaxNameBytes,
	}
	return fuse.OK
}

func (fs *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(syscall.ENOTTY)
}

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
func (fs *fileSystem) convertError(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errors.Is(err, client.ErrInterrupted) {
		return fuse.EINTR
	}
	if errors.Is(err, client.ErrNeverSaved) {
		return fuse.EBUSY
	}
	if errors.Is(err, errAccessDenied) {
		return fuse.EACCES
	}
	if errors.Is(err, errNotOwner) {
		return fuse.EPERM
	}
	code := status.GetCode(err)
	errno, isKnown := errnoByCode[code]
	if !isKnown {
		errno = syscall.EIO
	}
	if !isKnown || code == status.Archived || code == status.Unsupported || code == status.PermissionDenied || code == status.InvalidArgument {
		fs.errorLogging.Do(func() { slog.Warn("a file operation failed", "errno", errno, "error", err) })
	}
	if code == status.Unavailable || errors.Is(err, context.DeadlineExceeded) {
		return fusedev.StatusTimeout
	}
	return fuse.Status(errno)
}

func getThread(header *fuse.InHeader) process.Thread { return process.Thread(header.Pid) }
