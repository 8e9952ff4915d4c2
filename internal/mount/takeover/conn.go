// Package takeover owns the protocol by which a running mount, the predecessor, passes its state to another process of
// the same user, the successor. It knows nothing of that state.
//
//  1. The successor connects. The predecessor sends its Offer, and the successor checks that and sends a request.
//  2. The predecessor suspends itself, and sends its state as a memory file, with the descriptors that it refers to.
//  3. The successor decodes the state and prepares to serve, without any effect.
//  4. The successor commits by sealing the memory file. The predecessor exits once it hears that the successor serves.
//
// Invariant: at most one of them serves. The predecessor resumes only after it has emptied the memory file, and the
// successor continues only if it has sealed that file with its content. The kernel lets only one of those succeed, so
// no message decides the outcome, and either process can die or pause at any time.
package takeover

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Format is the version of the messages and of the state's encoding. The fields of the state can change without it.
	Format = 2
	// maxDescriptorCount is the kernel's limit for one message.
	maxDescriptorCount = 253
	maxMessageBytes    = 64 << 10
	// stepTimeout bounds each wait during which the mount serves.
	stepTimeout = 10 * time.Second
)

type step string

const (
	stepOffer   step = "offer"
	stepRequest step = "request"
	// stepBusy follows an attempt to suspend the mount that has failed. Another one follows.
	stepBusy step = "busy"
	// stepDescriptors carries some of the descriptors of the state, and stepState the memory file.
	stepDescriptors step = "descriptors"
	stepState       step = "state"
	stepCommit      step = "commit"
	stepServing     step = "serving"
	stepFailure     step = "failure"
)

// Offer describes a running mount.
type Offer struct {
	Format int
	// Settings has what a takeover cannot change, by the name that an operator knows.
	Settings     map[string]string
	AuthorityPEM []byte
	LeaseEpoch   uint64
}

// message is one packet, in JSON.
type message struct {
	Step  step
	Offer *Offer `json:",omitempty"`
	// Reason accompanies stepBusy and stepFailure.
	Reason string `json:",omitempty"`

	descriptors []int
}

// conn is a connection to a process of the same user.
type conn struct {
	*net.UnixConn
	peerPID int32
}

// newConn closes socket if its peer belongs to another user. Even root must not trust the state of such a process.
func newConn(socket *net.UnixConn) (*conn, error) {
	var peer *unix.Ucred
	var peerErr error
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			peer, peerErr = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
		})
	}
	err = errors.Join(err, peerErr)
	switch {
	case err != nil:
	case int(peer.Uid) != os.Geteuid():
		err = fmt.Errorf("process %d belongs to user %d, and this one to user %d: run a takeover as the mount's user",
			peer.Pid, peer.Uid, os.Geteuid())
	case peer.Pid == 0:
		err = errors.New("the other process is in another PID namespace")
	default:
		return &conn{socket, peer.Pid}, nil
	}
	return nil, errors.Join(err, socket.Close())
}

func (c *conn) sendMessage(sent message) error {
	packet, err := json.Marshal(sent)
	if err != nil {
		return err
	}
	var rights []byte
	if len(sent.descriptors) > 0 {
		rights = unix.UnixRights(sent.descriptors...)
	}
	_, _, err = c.WriteMsgUnix(packet, rights, nil)
	return err
}

// sendFailure tells the peer why the takeover ends, if it still listens.
func (c *conn) sendFailure(cause error) {
	_ = c.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	_ = c.sendMessage(message{Step: stepFailure, Reason: cause.Error()})
}

// receiveMessage returns stepFailure as an error.
func (c *conn) receiveMessage() (received message, err error) {
	packet, control := make([]byte, maxMessageBytes), make([]byte, unix.CmsgSpace(4*maxDescriptorCount))
	length, controlLength, flags, _, err := c.ReadMsgUnix(packet, control)
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, unix.ECONNRESET):
		return received, fmt.Errorf("process %d has ended the connection", c.peerPID)
	case err != nil:
		return received, fmt.Errorf("wait for process %d: %w", c.peerPID, err)
	case flags&unix.MSG_CTRUNC != 0:
		return received, errors.New("the descriptors of the mount exceed the limit of open files of this process")
	}
	rights, _ := unix.ParseSocketControlMessage(control[:controlLength]) // The kernel has written it.
	if len(rights) > 0 {
		received.descriptors, _ = unix.ParseUnixRights(&rights[0])
	}
	err = json.Unmarshal(packet[:length], &received)
	if err == nil && received.Step == stepFailure {
		err = fmt.Errorf("process %d: %s", c.peerPID, received.Reason)
	}
	return received, err
}

// awaitStep fails unless the next message has the step expected.
func (c *conn) awaitStep(expected step) (message, error) {
	received, err := c.receiveMessage()
	if err == nil && received.Step != expected {
		err = fmt.Errorf("process %d has sent the step %q, expected %q", c.peerPID, received.Step, expected)
	}
	return received, err
}

// getAddressPrefix returns the start of the abstract socket address of the mount with the st_dev device. The rest is
// random, so that no other user can take the address first.
func getAddressPrefix(device uint64) string { return fmt.Sprintf("@duplexfs-takeover-%d-", device) }
