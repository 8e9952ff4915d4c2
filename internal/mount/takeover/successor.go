package takeover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

var errWithdrawn = errors.New("the mount has stopped waiting for this process")

// Predecessor is the process that serves a mount. If a method fails, that process continues, unless it has died.
type Predecessor struct{ conn *conn }

// Dial finds the process of the mount with the st_dev device.
func Dial(device uint64) (*Predecessor, error) {
	table, err := os.ReadFile("/proc/net/unix")
	if err != nil {
		return nil, err
	}
	cause := errors.New("its process has ended, is of a release without takeovers, or is in another network namespace")
	for address := range strings.FieldsSeq(string(table)) {
		if !strings.HasPrefix(address, getAddressPrefix(device)) {
			continue
		}
		socket, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: address})
		if err != nil {
			continue
		}
		var found *conn
		found, cause = newConn(socket)
		if cause == nil {
			return &Predecessor{found}, nil
		}
	}
	return nil, cause
}

// GetPID returns the process id of p.
func (p *Predecessor) GetPID() int { return int(p.conn.peerPID) }

// TakeOver returns nil once p can no longer serve. checkOffer runs while it still does, and restore while it is
// suspended, so that must have no effect on the mount or the gateways. If ctx ends before the commit, p continues.
func (p *Predecessor) TakeOver(
	ctx context.Context, checkOffer func(*Offer) error, restore func(objectgraph.Graph) error,
) (err error) {
	defer func() {
		if err != nil {
			p.conn.sendFailure(err)
			p.conn.Close()
		}
	}()
	stopWaiting := context.AfterFunc(ctx, func() { _ = p.conn.SetReadDeadline(time.Now()) })
	state, file, err := p.requestState(checkOffer)
	if !stopWaiting() || err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	defer file.Close()
	failpoint.KillAt(failpoint.TakeoverReceived)
	err = state.ReadParts(io.NewSectionReader(file, 0, math.MaxInt64))
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errWithdrawn
	}
	if err == nil {
		err = restore(state)
	}
	if err != nil {
		return fmt.Errorf("read the state of the mount: %w", err)
	}
	failpoint.KillAt(failpoint.TakeoverPrepared)
	err = context.Cause(ctx)
	if err == nil {
		err = sealState(file)
	}
	if err != nil {
		return err
	}
	failpoint.KillAt(failpoint.TakeoverAccepted)
	_ = p.conn.sendMessage(message{Step: stepCommit}) // The predecessor can have died.
	return nil
}

// sealState is the commit. It fails if the predecessor has emptied file.
func sealState(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size == 0 {
		return errWithdrawn
	}
	return err
}

// requestState returns the descriptors of the state, and the file with its data.
func (p *Predecessor) requestState(checkOffer func(*Offer) error) (state objectgraph.Graph, _ *os.File, _ error) {
	received, err := p.conn.awaitStep(stepOffer)
	if err == nil && received.Offer.Format != Format {
		err = fmt.Errorf("the mount has takeover format %d, and this build reads %d", received.Offer.Format, Format)
	}
	if err == nil {
		err = checkOffer(received.Offer)
	}
	if err == nil {
		err = p.conn.sendMessage(message{Step: stepRequest})
	}
	var busyErr error
	for err == nil {
		received, err = p.conn.receiveMessage()
		switch received.Step {
		case stepBusy:
			slog.Info("the mount is busy, and will try again", "reason", received.Reason)
			busyErr = fmt.Errorf("the mount was busy at each attempt: %s", received.Reason)
		case stepDescriptors:
			state.Descriptors = append(state.Descriptors, received.descriptors...)
		case stepState:
			return state, os.NewFile(uintptr(received.descriptors[0]), "the state"), nil
		}
	}
	if busyErr != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		err = busyErr
	}
	return state, nil, err
}

// Dismiss follows a takeover, and lets p exit.
func (p *Predecessor) Dismiss() {
	_ = p.conn.sendMessage(message{Step: stepServing}) // It can have died.
	p.conn.Close()
}
