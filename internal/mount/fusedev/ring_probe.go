package fusedev

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Some kernels do not advance the file position of an io_uring call on a direct description, so the ring repeats the
// offset. The device tests that once, with a file that only its own thread can look up. See
// journal/bugs/io-uring-position.md.

// RingPosition says what the kernel does with the position of an io_uring call on a direct description.
type RingPosition uint32

// The values of RingPosition.
const (
	// RingPositionUnknown holds until the probe ends, and if the mount may not use io_uring.
	RingPositionUnknown RingPosition = iota
	RingPositionAdvances
	RingPositionRepeats
	// RingPositionRepeatsWithDirectFlag advances unless the descriptor has O_DIRECT.
	RingPositionRepeatsWithDirectFlag
)

// MayRepeat reports whether a ring can repeat its offsets on a direct description that has flags.
func (p RingPosition) MayRepeat(flags uint32) bool {
	return p != RingPositionAdvances && (p != RingPositionRepeatsWithDirectFlag || flags&unix.O_DIRECT != 0)
}

const (
	// probeNodeID is not the id of any other node. A file system must ignore it in Forget.
	probeNodeID  = 1<<63 | 1<<61
	probeName    = ".duplexfs-ring-probe"
	probeBytes   = 2
	probeTimeout = 2 * time.Second
)

// ringProbe is the file system of the probe's file, and of the private directory.
type ringProbe struct {
	fuse.RawFileSystem
	server *fuse.ProtocolServer
	// thread is 0 unless the probe is running.
	thread atomic.Uint32
	result atomic.Uint32
	// done is closed once result is final.
	done chan struct{}
}

// GetRingPosition returns the result of the probe that Serve starts.
func (d *Device) GetRingPosition() RingPosition { return RingPosition(d.ringProbe.result.Load()) }

// AwaitRingProbe precedes an open that needs GetRingPosition. Its caller can hold a lock that the probe waits for, so
// it returns after probeTimeout at the latest.
func (d *Device) AwaitRingProbe() {
	if d.GetRingPosition() == RingPositionUnknown {
		select {
		case <-d.ringProbe.done:
		case <-time.After(probeTimeout):
		}
	}
}

// startRingProbe precedes the first request. The probe ends at the latest with the connection.
func (d *Device) startRingProbe(options fuse.MountOptions) {
	probe := &d.ringProbe
	probe.RawFileSystem = fuse.NewDefaultRawFileSystem()
	probe.server = fuse.NewProtocolServer(probe, &options)
	probe.done = make(chan struct{})
	if d.initRequest != nil { // The result is that of the predecessor.
		close(probe.done)
		return
	}
	go func() {
		defer close(probe.done)
		runtime.LockOSThread() // The end of the thread also ends the kernel's workers for its ring.
		probe.thread.Store(uint32(unix.Gettid()))
		position := classifyRingPosition(func(flags int) (int64, error) {
			return readThroughRing(filepath.Join(d.directory, probeName), flags)
		})
		probe.thread.Store(0)
		probe.result.Store(uint32(position))
	}()
}

// classifyRingPosition calls read, which is readThroughRing for the probe's file.
func classifyRingPosition(read func(flags int) (position int64, err error)) RingPosition {
	position, err := read(0)
	if err != nil {
		slog.Info("io_uring could not be tested, so writers use the page cache", "error", err)
		return RingPositionUnknown
	}
	if position != probeBytes {
		slog.Warn("this kernel repeats the offsets of io_uring with direct I/O, so writers use the page cache")
		return RingPositionRepeats
	}
	position, err = read(unix.O_DIRECT)
	if err != nil || position != probeBytes {
		return RingPositionRepeatsWithDirectFlag
	}
	return RingPositionAdvances
}

// selectServer returns the server of a request.
func (d *Device) selectServer(request *buffer) *fuse.ProtocolServer {
	header := viewRequest[fuse.InHeader](request)
	isOwn := header.NodeId == probeNodeID || header.NodeId == PrivateDirectoryID
	if header.Opcode == opcodeLookup {
		isOwn = header.Pid != 0 && header.Pid == d.ringProbe.thread.Load() || isPrivateDirectoryLookup(request)
	}
	if isOwn {
		return d.ringProbe.server
	}
	return d.server
}

var probeAttributesByID = map[uint64]fuse.Attr{
	probeNodeID:        {Ino: probeNodeID, Size: 2 * probeBytes, Mode: unix.S_IFREG | 0o444, Nlink: 1},
	PrivateDirectoryID: {Ino: PrivateDirectoryID, Mode: unix.S_IFDIR | 0o111, Nlink: 1},
}

func (*ringProbe) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	var id uint64 = probeNodeID
	if name == privateDirectoryName {
		id = PrivateDirectoryID
	}
	*out = fuse.EntryOut{NodeId: id, Attr: probeAttributesByID[id]}
	return fuse.OK
}

func (*ringProbe) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{Attr: probeAttributesByID[input.NodeId]}
	return fuse.OK
}

func (*ringProbe) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	*out = fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO}
	return fuse.OK
}

func (*ringProbe) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	clear(buffer[:input.Size])
	return fuse.ReadResultData(buffer[:input.Size]), fuse.OK
}

// Flush and GetXAttr must not fail with ENOSYS, after which the kernel omits those requests for the whole mount.
func (*ringProbe) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.OK }

func (*ringProbe) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	return 0, fuse.ENOATTR
}

// readThroughRing reads probeBytes of the file at path at its position, and returns the position afterwards. It
// opens the file with flags.
func readThroughRing(path string, flags int) (position int64, err error) {
	// The indexes of the 32-bit fields of struct io_uring_params, and other constants of linux/io_uring.h.
	const (
		submissionTailIndex, completionsIndex = 11, 25
		entriesOffset, entryBytes             = 0x10000000, 64
		readOpcode, waitFlag                  = 22, 1
	)
	var parameters [30]uint32
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return 0, fmt.Errorf("io_uring_setup: %w", errno)
	}
	defer unix.Close(int(ring))
	const protection = unix.PROT_READ | unix.PROT_WRITE
	queues, queuesErr := unix.Mmap(int(ring), 0, int(parameters[completionsIndex])+16, protection, unix.MAP_SHARED)
	defer func() { _ = unix.Munmap(queues) }()
	entry, entryErr := unix.Mmap(int(ring), entriesOffset, entryBytes, protection, unix.MAP_SHARED)
	defer func() { _ = unix.Munmap(entry) }()
	target, targetErr := unix.Mmap(-1, 0, probeBytes, protection, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	defer func() { _ = unix.Munmap(target) }()
	descriptor, openErr := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|flags, 0)
	defer unix.Close(descriptor)
	err = errors.Join(queuesErr, entryErr, targetErr, openErr)
	if err != nil {
		return 0, err
	}
	entry[0] = readOpcode
	binary.NativeEndian.PutUint32(entry[4:], uint32(descriptor))
	binary.NativeEndian.PutUint64(entry[8:], ^uint64(0)) // the offset that means the file position
	binary.NativeEndian.PutUint64(entry[16:], uint64(uintptr(unsafe.Pointer(&target[0]))))
	binary.NativeEndian.PutUint32(entry[24:], probeBytes)
	binary.NativeEndian.PutUint32(queues[parameters[submissionTailIndex]:], 1)
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 1, 0, 0, 0, 0)
	for errno == 0 || errno == unix.EINTR {
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, ring, 0, 1, waitFlag, 0, 0)
		if errno == 0 {
			break
		}
	}
	result := int32(binary.NativeEndian.Uint32(queues[parameters[completionsIndex]+8:]))
	if errno != 0 {
		return 0, fmt.Errorf("io_uring_enter: %w", errno)
	}
	if result != probeBytes {
		return 0, fmt.Errorf("a read of %d bytes through io_uring returned %d", probeBytes, result)
	}
	return unix.Seek(descriptor, 0, io.SeekCurrent)
}
