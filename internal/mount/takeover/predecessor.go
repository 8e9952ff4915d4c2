package takeover

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

// retryDelay is the time for which a mount serves between two attempts to suspend it.
const retryDelay = 500 * time.Millisecond

// Mount is a running mount.
type Mount interface {
	// Suspend calls transfer with the state of the mount, which stays unchanged meanwhile. transfer must return within
	// timeout. If it returns nil, the mount never resumes. Suspend can fail with objectgraph.ErrBusy.
	Suspend(ctx context.Context, transfer func(state objectgraph.Graph, timeout time.Duration) error) error
}

// Listener waits for the successor of a mount.
type Listener struct{ socket *net.UnixListener }

// Listen returns the Listener of the mount with the st_dev device.
func Listen(device uint64) (*Listener, error) {
	socket, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: getAddressPrefix(device) + rand.Text()})
	if err != nil {
		return nil, err
	}
	return &Listener{socket}, nil
}

// Serve handles one successor at a time. It returns when ctx ends, or one has taken mount over.
func (l *Listener) Serve(ctx context.Context, mount Mount, makeOffer func() Offer) {
	defer l.socket.Close()
	defer context.AfterFunc(ctx, func() { l.socket.Close() })()
	for ctx.Err() == nil {
		socket, err := l.socket.AcceptUnix()
		if err != nil {
			_ = clock.Sleep(ctx, retryDelay) // The process can be out of descriptors.
			continue
		}
		successor, err := newConn(socket)
		if err != nil {
			slog.Debug("a takeover was refused", "error", err) // Any user can cause this, so it must not fill the log.
			continue
		}
		err = l.serveSuccessor(ctx, successor, mount, makeOffer())
		if err == nil {
			slog.Info("the mount was taken over", "pid", successor.peerPID)
			successor.Close()
			return
		}
		slog.Warn("a takeover has failed, and this process continues", "error", err)
		successor.sendFailure(err)
		successor.Close()
	}
}

func (l *Listener) serveSuccessor(ctx context.Context, successor *conn, mount Mount, offer Offer) error {
	offer.Format = Format
	_ = successor.SetDeadline(time.Now().Add(stepTimeout))
	err := successor.sendMessage(message{Step: stepOffer, Offer: &offer})
	if err == nil {
		_, err = successor.awaitStep(stepRequest)
	}
	for err == nil {
		err = mount.Suspend(ctx, successor.transferState)
		if !errors.Is(err, objectgraph.ErrBusy) {
			break
		}
		// The successor decides how long to try, by ending the connection.
		_ = successor.SetDeadline(time.Now().Add(stepTimeout))
		err = successor.sendMessage(message{Step: stepBusy, Reason: err.Error()})
		if err == nil {
			err = clock.Sleep(ctx, retryDelay)
		}
	}
	if err != nil {
		return err
	}
	l.socket.Close()
	_ = successor.SetDeadline(time.Now().Add(stepTimeout))
	_, err = successor.awaitStep(stepServing) // A supervisor must know the new process id before this process exits.
	if err != nil {
		slog.Error("the successor has not reported that it serves", "error", err)
	}
	return nil
}

// transferState returns nil if the successor has committed.
func (c *conn) transferState(state objectgraph.Graph, timeout time.Duration) error {
	_ = c.SetDeadline(time.Now().Add(timeout))
	descriptor, err := unix.MemfdCreate("duplexfs-takeover", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "the state")
	defer file.Close()
	err = state.WriteParts(file)
	failpoint.KillAt(failpoint.TakeoverSuspended)
	for batch := range slices.Chunk(state.Descriptors, maxDescriptorCount) {
		if err == nil {
			err = c.sendMessage(message{Step: stepDescriptors, descriptors: batch})
		}
	}
	if err == nil {
		err = c.sendMessage(message{Step: stepState, descriptors: []int{descriptor}})
	}
	failpoint.KillAt(failpoint.TakeoverSent)
	if err == nil {
		_, err = c.awaitStep(stepCommit)
	}
	if err != nil && file.Truncate(0) == nil { // Only the seal of the successor makes that fail.
		return err
	}
	failpoint.KillAt(failpoint.TakeoverCommitted)
	return nil
}
