package fusedev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

// The kernel keeps a connection while any process has its descriptor, and accepts the reply to a request from any of
// them. So a takeover stops reading: the unread requests wait in the kernel, and the blocked ones pass on as bytes.

// ErrTakenOver is the result of Serve once another process has the connection.
var ErrTakenOver = errors.New("another process has taken the mount over")

// State is what a process needs to continue a connection.
type State struct {
	descriptor    int
	predecessorID int
	capabilities  uint64
	ringPosition  uint32
	initRequest   []byte
	// Requests have been read, and have no reply yet.
	Requests [][]byte
}

// suspension is a call of Suspend.
type suspension struct {
	run  func(readPending func()) error
	done chan error
}

// FindMount returns the path and the st_dev of the mount on directory.
func FindMount(directory string) (path string, number uint64, err error) {
	path, err = resolveDirectory(directory)
	if err != nil {
		return "", 0, err
	}
	mounts, err := listOwnMounts(path)
	if err == nil && (len(mounts) == 0 || mounts[len(mounts)-1].FSType != "fuse."+subtype) {
		err = fmt.Errorf("%s is not a duplexfs mount", path)
	}
	return path, readDeviceNumber(path), err
}

// Restore returns the Device of state, which is mounted on directory. Only Serve uses the connection.
func Restore(directory string, state *State, options Options) (*Device, error) {
	d, err := newDevice(directory, os.NewFile(uintptr(state.descriptor), devicePath), options)
	d.predecessorID, d.capabilities = state.predecessorID, state.capabilities
	d.initRequest, d.inheritedRequests = state.initRequest, state.Requests
	d.ringProbe.result.Store(state.ringPosition)
	d.retrievals.lastID.Store(uint64(clock.Now())) // The kernel can still answer one of the predecessor.
	return d, err
}

// replayRequests precedes the first read. go-fuse learns from INIT how to decode, and the kernel has its reply.
func (d *Device) replayRequests() {
	if d.initRequest == nil {
		return
	}
	_, _ = d.server.HandleRequest([][]byte{d.initRequest}, [][]byte{make([]byte, smallBufferBytes)})
	input := takeBuffer(largeBufferBytes)
	for _, request := range d.inheritedRequests {
		input = d.dispatchRequest(input, copy(input.bytes, request))
	}
	d.inheritedRequests = nil
}

// Suspend calls run while no request is read, except by readPending. If that returns nil, Serve returns ErrTakenOver.
// ctx must end with Serve. Calls must not overlap.
func (d *Device) Suspend(ctx context.Context, run func(readPending func()) error) error {
	started := &suspension{run, make(chan error, 1)}
	d.suspension.Store(started)
	_ = d.file.SetReadDeadline(time.Now()) // It fails once Serve has ended.
	select {
	case err := <-started.done:
		return err
	case <-ctx.Done():
		if d.suspension.CompareAndSwap(started, nil) {
			return ctx.Err()
		}
		return <-started.done
	}
}

// runSuspension follows the expiry of the read deadline.
func (d *Device) runSuspension(readPending func()) (isTakenOver bool) {
	_ = d.file.SetReadDeadline(time.Time{})
	if d.isStopping.Load() {
		_ = d.file.SetReadDeadline(time.Now())
		return false
	}
	started := d.suspension.Swap(nil)
	if started == nil {
		return false
	}
	err := started.run(readPending)
	started.done <- err
	return err == nil
}

// HasOwnCall reports whether a notification or a walk is running, which can need requests that are not read yet.
func (d *Device) HasOwnCall() bool {
	select {
	case <-d.ringProbe.done:
		return d.ownCallCount.Load() > 0
	default:
		return true
	}
}

// GetState runs within Suspend. It fails with objectgraph.ErrBusy unless each running request is a wait for a lock.
func (d *Device) GetState() (State, error) {
	state := State{
		predecessorID: d.predecessorID, capabilities: d.capabilities, ringPosition: uint32(d.GetRingPosition()),
		initRequest: d.initRequest,
	}
	if d.HasOwnCall() || d.initRequest == nil {
		return state, fmt.Errorf("%w: the mount is waiting for the kernel", objectgraph.ErrBusy)
	}
	d.active.mutex.Lock()
	defer d.active.mutex.Unlock()
	for _, request := range d.active.requests {
		opcode := viewRequest[fuse.InHeader](request).Opcode
		if opcode != opcodeSetLkw {
			return state, fmt.Errorf("%w: a FUSE request with opcode %d has run for %v", objectgraph.ErrBusy,
				opcode, (clock.Now() - request.startTime).Round(time.Millisecond))
		}
		state.Requests = append(state.Requests, slices.Clone(request.bytes))
	}
	return state, d.conn.Control(func(descriptor uintptr) { state.descriptor = int(descriptor) })
}
