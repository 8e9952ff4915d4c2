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

	"duplexfs.dev/duplexfs/internal/platform/failpoint"
	"duplexfs.dev/duplexfs/internal/platform/objectgraph"
)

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
// suspended, so that must have no effect on the mount or the gateways. ctx ends only the wait for the state.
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
		err = errors.New("the mount has stopped waiting for this process")
	}
	if err == nil {
		err = restore(state)
	}
	if err != nil {
		return fmt.Errorf("read the state of the mount: %w", err)
	}
	_ = p.conn.sendMessage(message{Step: stepReady}) // After a failure the next read tells why.
	_, err = p.conn.awaitStep(stepCommit)
	if err != nil && !p.hasDiedSuspended(file) {
		return err
	}
	failpoint.KillAt(failpoint.TakeoverAccepted)
	return nil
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

// hasDiedSuspended follows a failure of the wait for the commit. file has the state.
func (p *Predecessor) hasDiedSuspended(file *os.File) bool {
	_, _ = io.Copy(io.Discard, p.conn) // A predecessor that resumes also ends the connection, after it has emptied file.
	info, err := file.Stat()
	return err == nil && info.Size() > 0
}

// Dismiss follows a takeover, and lets p exit.
func (p *Predecessor) Dismiss() {
	_ = p.conn.sendMessage(message{Step: stepServing}) // It can have died.
	p.conn.Close()
}
