package fusedev

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/governor"
	"duplexfs.dev/duplexfs/internal/platform/workqueue"
)

const (
	// MaxTransferBytes is the size limit of one READ or WRITE.
	MaxTransferBytes = 1 << 20

	// optionalCapabilities are those of Linux 6.6, which the mount uses but does not need.
	optionalCapabilities = fuse.CAP_DIRECT_IO_ALLOW_MMAP

	maxIdleWorkerCount = 32
	lateReplyDelay     = 80 * time.Millisecond
)

// The opcodes that the loop treats specially, from linux/fuse.h.
const (
	opcodeLookup      = 1
	opcodeForget      = 2
	opcodeGetAttr     = 3
	opcodeRename      = 12
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeRelease     = 18
	opcodeFsync       = 20
	opcodeGetXAttr    = 22
	opcodeListXAttr   = 23
	opcodeFlush       = 25
	opcodeInit        = 26
	opcodeReadDir     = 28
	opcodeReleaseDir  = 29
	opcodeInterrupt   = 36
	opcodeIoctl       = 39
	opcodeBatchForget = 42
	opcodeRename2     = 45
)

// Device is a mounted FUSE connection.
type Device struct {
	directory string
	number    uint64
	// predecessorID is the id of the dead mount below this one, or 0.
	predecessorID int
	file          *os.File
	conn          syscall.RawConn
	server        *fuse.ProtocolServer
	fileSystem    fuse.RawFileSystem
	logsRequests  bool
	// cachedLookup can be nil. The loop owns cachedReply.
	cachedLookup CachedLookup
	cachedReply  *buffer
	// capabilities is what the kernel offered. It is set before any other request is served.
	capabilities       uint64
	emulatesOldKernel  bool
	emulatesRingDefect bool

	ringProbe  ringProbe
	workers    *workqueue.Pool[*buffer]
	active     activeRequests
	retrievals retrievals
	renames    renameGate
	moves      pendingMoves
	// walkers holds the threads of this process that are in WalkPath.
	walkers sync.Map // uint32: nil
	// notifications is read-locked by each blocking notification, which needs the loop to keep running.
	notifications sync.RWMutex
	// unreadableByte is a mapping without access, for RaiseSize.
	unreadableByte []byte

	// initRequest is the INIT of the connection, and inheritedRequests those that a predecessor has left unanswered.
	initRequest       []byte
	inheritedRequests [][]byte
	// ownCallCount counts the running notifications and walks, which can wait for a request that is not read yet.
	ownCallCount atomic.Int32
	suspension   atomic.Pointer[suspension]
	isStopping   atomic.Bool
}

func newDevice(directory string, file *os.File, options Options) (*Device, error) {
	conn, connErr := file.SyscallConn()
	unreadableByte, mapErr := unix.Mmap(-1, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return &Device{
		directory: directory, number: readDeviceNumber(directory), file: file, conn: conn, unreadableByte: unreadableByte,
		emulatesOldKernel: options.EmulatesOldKernel, emulatesRingDefect: options.EmulatesRingDefect,
	}, errors.Join(connErr, mapErr)
}

// HasCapability reports whether the kernel offers a fuse.CAP_ bit.
func (d *Device) HasCapability(capability uint64) bool { return d.capabilities&capability != 0 }

// Serve answers requests until the file system is unmounted, and unmounts it when ctx ends.
// Forget, Release and ReleaseDir run on the loop, before any later request, and must not block.
func (d *Device) Serve(ctx context.Context, fileSystem fuse.RawFileSystem, options fuse.MountOptions) error {
	options.MaxWrite = MaxTransferBytes
	options.Logger = slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn)
	if d.emulatesRingDefect {
		options.ExtraCapabilities |= fuse.CAP_ASYNC_DIO
	}
	d.startRingProbe(options)
	d.server, d.fileSystem, d.logsRequests = fuse.NewProtocolServer(fileSystem, &options), fileSystem, options.Debug
	defer d.file.Close()
	d.workers = workqueue.NewPool(workqueue.Unlimited, maxIdleWorkerCount, d.answerActiveRequest)
	defer d.workers.Close()
	defer context.AfterFunc(ctx, func() {
		d.notifications.Lock() // never unlocked
		d.isStopping.Store(true)
		_ = d.file.SetReadDeadline(time.Now())
	})()

	input, runtimeGovernor := takeBuffer(largeBufferBytes), governor.New()
	var readErr syscall.Errno
	loop := loopDetector{governor: runtimeGovernor}
	readRequests := func(descriptor uintptr) (isFinished bool) {
		for {
			var byteCount int
			if byteCount, readErr = transferNonblocking(unix.SYS_READ, descriptor, input.bytes); readErr == 0 {
				runtimeGovernor.NoteWork()
				if max(byteCount, getPayloadLimit(input)) > MaxTransferBytes/2 {
					runtimeGovernor.NoteTransfer()
				}
				loop.recordRequest(input, byteCount)
				input = d.dispatchRequest(input, byteCount)
			} else if readErr == unix.EAGAIN && loop.shouldPoll(&d.active) {
				continue
			} else if readErr != unix.EINTR && readErr != unix.ENOENT {
				return readErr != unix.EAGAIN
			}
		}
	}
	readPending := func() { _ = d.conn.Control(func(descriptor uintptr) { readRequests(descriptor) }) }
	d.replayRequests()
	err := d.conn.Read(readRequests)
	for errors.Is(err, os.ErrDeadlineExceeded) && !d.isStopping.Load() {
		if d.runSuspension(readPending) {
			return ErrTakenOver
		}
		err = d.conn.Read(readRequests)
	}
	if err != nil { // The poller reports an unmount as an error of its own, and ctx as a deadline.
		readPending()
	}
	switch {
	case readErr == unix.ENODEV:
		d.removePredecessor()
		return nil
	case ctx.Err() != nil:
		if err := detachMount(d.directory); err != nil {
			slog.Warn("the mount could not be detached", "error", err)
		}
		d.removePredecessor()
		return nil
	}
	return fmt.Errorf("read %s: %w", devicePath, readErr) // The dead mount keeps covering the directory.
}

// dispatchRequest starts the request in the first byteCount bytes of input, and returns the buffer
// for the next one.
func (d *Device) dispatchRequest(input *buffer, byteCount int) *buffer {
	if viewRequest[fuse.InHeader](input).Opcode == opcodeLookup && d.answerCachedLookup(input, byteCount) {
		return input
	}
	request := input
	if byteCount > mediumBufferBytes/2 {
		request.bytes, input = input.bytes[:byteCount], takeBuffer(largeBufferBytes)
	} else {
		request = takeBuffer(byteCount)
		copy(request.bytes, input.bytes)
	}
	switch viewRequest[fuse.InHeader](request).Opcode {
	case opcodeInit:
		clear(request.bytes[byteCount:smallBufferBytes]) // an older kernel sends fewer fields
		if d.emulatesOldKernel {
			viewRequest[fuse.InitIn](request).Flags2 &^= optionalCapabilities >> 32
		}
		d.capabilities = viewRequest[fuse.InitIn](request).Flags64()
		d.initRequest = slices.Clone(request.bytes)
		d.answerRequest(request)
		raiseReadAhead(d.directory) // the reply to INIT would lower it again
	case opcodeNotifyReply:
		d.retrievals.deliverReply(request)
	case opcodeForget, opcodeBatchForget, opcodeRelease, opcodeReleaseDir:
		d.answerRequest(request)
	default:
		if d.isIgnoredInterrupt(request) {
			break
		}
		d.active.addRequest(request)
		d.workers.Submit(request) // bounded by the number of blocked callers
		return input
	}
	request.recycle()
	return input
}

// isIgnoredInterrupt reports whether request interrupts anything but a wait for a lock. If go-fuse does not know the
// interrupted request, it makes the kernel repeat the interrupt without a pause.
func (d *Device) isIgnoredInterrupt(request *buffer) bool {
	return viewRequest[fuse.InHeader](request).Opcode == opcodeInterrupt &&
		!d.active.hasOlder(clock.Now(), func(header *fuse.InHeader) bool {
			return header.Opcode == opcodeSetLkw && header.Unique == viewRequest[fuse.InterruptIn](request).Unique
		})
}

// answerActiveRequest runs on a worker, and recycles request.
func (d *Device) answerActiveRequest(request *buffer) {
	opcode := viewRequest[fuse.InHeader](request).Opcode
	if opcode == opcodeLookup || opcode == opcodeGetAttr {
		d.finishPendingMove(viewRequest[fuse.InHeader](request))
		d.renames.delayLookup(viewRequest[fuse.InHeader](request).Pid)
	}
	d.answerRequest(request)
	d.active.removeRequest(request)
	request.recycle()
}

func (d *Device) answerRequest(request *buffer) {
	header := viewRequest[fuse.InHeader](request)
	reply := takeBuffer(min(max(getPayloadLimit(request)+headerRoomBytes, smallBufferBytes), largeBufferBytes))
	defer reply.recycle()
	reply.bytes = reply.bytes[:d.handleRequest(request, reply)]
	if len(reply.bytes) == 0 {
		return
	}
	if isRenameBetweenDirectories(header) && d.renames.recordRename(header.Pid) {
		// A renameat with plain names makes no other request before it takes the mutex.
		d.InvalidateAttributes(header.NodeId)
		d.InvalidateAttributes(viewRequest[fuse.RenameIn](request).Newdir)
	}
	if header.Opcode == opcodeLookup {
		d.recordLookup(header, reply)
	}
	d.writeNonblocking(reply)
	hasEntry := header.Opcode == opcodeLookup && len(reply.bytes) > int(outHeaderBytes)
	if hasEntry && viewEntry(reply).IsDir() && clock.Now()-request.startTime > lateReplyDelay {
		d.expireLateEntry(request, viewEntry(reply))
	}
}

// expireLateEntry withdraws the timeouts of a slow reply to lookup about a directory. The kernel counts them from
// the reply's arrival, and this process may have been paused after it computed them.
func (d *Device) expireLateEntry(lookup *buffer, entry *fuse.EntryOut) {
	node, parent, entryTimeout := entry.NodeId, viewRequest[fuse.InHeader](lookup).NodeId, entry.EntryTimeout()
	if entry.AttrTimeout()+entryTimeout == 0 {
		return
	}
	name := getLookupName(lookup)
	time.AfterFunc(time.Millisecond, func() {
		d.InvalidateAttributes(node)
		if entryTimeout > 0 {
			d.ExpireEntry(parent, name, entryTimeout)
		}
	})
}

func getPayloadLimit(request *buffer) int {
	switch viewRequest[fuse.InHeader](request).Opcode {
	case opcodeRead, opcodeReadDir:
		return int(viewRequest[fuse.ReadIn](request).Size)
	case opcodeGetXAttr, opcodeListXAttr:
		return int(viewRequest[fuse.GetXAttrIn](request).Size)
	case opcodeIoctl:
		return int(viewRequest[fuse.IoctlIn](request).OutSize)
	}
	return 0
}

// writeNonblocking fails if the caller, the node or the mount is gone.
func (d *Device) writeNonblocking(message *buffer) (isWritten bool) {
	return d.conn.Control(message.write) == nil && message.isWritten
}

// transferNonblocking bypasses the scheduler, which would wake its monitor thread in an idle process.
func transferNonblocking(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	byteCount, _, errno := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(byteCount), errno
}
