package nfs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

const (
	callbackVersion = 1
	callbackTimeout = 5 * time.Second
	// Beyond maxMissedNotificationCount, a host repeats its lock requests by itself, after 30 s.
	maxMissedNotificationCount = 1024
)

// backchannel carries the calls of the server to a client, one at a time.
type backchannel struct {
	conn   atomic.Pointer[connection]
	header atomic.Pointer[rpcv2.CallBody]

	// mutex is held during a call. sequence is that of the last call that the client has accepted.
	mutex    sync.Mutex
	sequence uint32
}

func (b *backchannel) setConnection(conn *connection) { b.conn.Store(conn) }

func (b *backchannel) setProgram(number uint32, flavors []nfsv4.CallbackSecParms4) {
	header := &rpcv2.CallBody{Prog: number, Vers: callbackVersion, Proc: procedureCompound}
	for _, flavor := range flavors {
		if system, isSystem := flavor.(*nfsv4.CallbackSecParms4_AUTH_SYS); isSystem {
			header.Cred = oncrpc.EncodeSystemAuth(&system.CbspSysCred)
		}
	}
	b.header.Store(header)
}

// isBroken reports whether the client must bind another connection.
func (b *backchannel) isBroken() bool {
	conn := b.conn.Load()
	return conn != nil && conn.IsClosed()
}

// findCallbackSession returns a session of c whose backchannel works, or nil.
func (c *client) findCallbackSession() *protocolSession {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	for _, candidate := range slices.Backward(c.sessions) {
		if candidate.backchannel.conn.Load() != nil && !candidate.backchannel.isBroken() {
			return candidate
		}
	}
	return nil
}

// lockNotification names a blocked lock request.
type lockNotification struct {
	handle fileHandle
	owner  string
}

// notifyLock tells the client to repeat the request of owner for a lock on the file of handle.
func (c *client) notifyLock(handle fileHandle, owner string) {
	notification := nfsv4.CbNotifyLock4args{
		CnlaFh: handle.encode(nil, c.clusterID), CnlaLockOwner: nfsv4.StateOwner4{Clientid: c.id, Owner: []byte(owner)},
	}
	if c.sendCallback(&nfsv4.NfsCbArgop4_OP_CB_NOTIFY_LOCK{OpcbnotifyLock: notification}) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.missedNotifications == nil {
		c.missedNotifications = map[lockNotification]struct{}{}
	}
	if len(c.missedNotifications) < maxMissedNotificationCount {
		c.missedNotifications[lockNotification{handle, owner}] = struct{}{}
	}
}

// repeatNotifications follows the binding of a new backchannel.
func (c *client) repeatNotifications() {
	c.mutex.Lock()
	missed := c.missedNotifications
	c.missedNotifications = nil
	c.mutex.Unlock()
	for notification := range missed {
		c.notifyLock(notification.handle, notification.owner)
	}
}

// sendCallback sends operations after a CB_SEQUENCE, and reports whether the client has answered in any way.
func (c *client) sendCallback(operations ...nfsv4.NfsCbArgop4) (isAnswered bool) {
	found := c.findCallbackSession()
	if found == nil {
		return false
	}
	b := &found.backchannel
	b.mutex.Lock()
	defer b.mutex.Unlock()
	ctx, cancel := context.WithTimeout(c.remote.Context(), callbackTimeout)
	defer cancel()
	sequence := nfsv4.CbSequence4args{CsaSessionid: found.id, CsaSequenceid: b.sequence + 1}
	operations = append([]nfsv4.NfsCbArgop4{&nfsv4.NfsCbArgop4_OP_CB_SEQUENCE{Opcbsequence: sequence}}, operations...)
	arguments := &nfsv4.CbCompound4args{Minorversion: minorVersion, Argarray: operations}
	var results nfsv4.CbCompound4res
	err := b.conn.Load().Call(ctx, *b.header.Load(), arguments, &results)
	// If the client has accepted a call whose reply was lost, it takes the next one for a repetition.
	isRepetition := results.Status == nfsv4.NFS4ERR_RETRY_UNCACHED_REP ||
		results.Status == nfsv4.NFS4ERR_SEQ_FALSE_RETRY
	if err == nil && (len(results.Resarray) > 1 || results.Status == nfsv4.NFS4_OK || isRepetition) {
		b.sequence++
	}
	return err == nil
}
