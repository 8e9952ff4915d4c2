package nfs

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

const (
	maxSessionsPerClient = 8
	// maxSlotCount leaves a connection room for the requests that need no slot.
	maxSlotCount        = oncrpc.MaxConcurrentCalls - 16
	maxCachedReplyBytes = 8 << 10
	// minMessageBytes is the least that fits a SEQUENCE with its headers.
	minMessageBytes = 128
	// comparedRequestBytes is how much of a request shows that it repeats the previous one of its slot.
	comparedRequestBytes = 512
	// sequenceResultBytes is the size of a successful SEQUENCE in a reply.
	sequenceResultBytes = 44
)

type sessionID = [16]byte

// protocolSession is a session of NFSv4.1: the slots that make each request run once.
type protocolSession struct {
	id     sessionID
	client *client
	limits nfsv4.ChannelAttrs4
	// The mutex of the client guards these three. No slot from usedSlotCount on has had a request, and eventCount orders
	// the starts and the ends of requests.
	slots         []slot
	usedSlotCount uint32
	eventCount    uint64

	backchannel backchannel
	// hasCompletedReclaim means that the host has sent RECLAIM_COMPLETE in this session.
	hasCompletedReclaim atomic.Bool
}

// slot has the last request that a client has sent under one slot id.
type slot struct {
	sequence uint32
	// digest identifies the request.
	digest    uint64
	isRunning bool
	// done is nil unless a retransmission waits for the running request.
	done chan struct{}
	// reply answers a repetition. It is empty before the first request.
	reply   []byte
	reports slotReports
}

func (c *compound) createSession(arguments *nfsv4.CreateSession4args) error {
	owner, err := c.findClient(arguments.CsaClientid)
	if err != nil {
		c.conn.hasUnknownSession.Store(true) // A failure can have interrupted an earlier takeover.
		return err
	}
	owner.creationMutex.Lock()
	defer owner.creationMutex.Unlock()
	const knownFlags = nfsv4.CREATE_SESSION4_FLAG_PERSIST | nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN |
		nfsv4.CREATE_SESSION4_FLAG_CONN_RDMA
	switch fore := &arguments.CsaForeChanAttrs; {
	case arguments.CsaSequence == owner.creationSequence && owner.lastCreation != nil:
		return c.appendResults(owner.lastCreation)
	case owner.isForeignCreation(arguments.CsaSequence),
		owner.core != nil && (c.conn.hasUnknownSession.Load() || !owner.hasLease()):
		// The host has been at another gateway meanwhile.
		c.conn.hasUnknownSession.Store(true)
		c.server.mutex.Lock()
		defer c.server.mutex.Unlock()
		c.server.removeClient(owner, keptLease)
		return statusError(nfsv4.NFS4ERR_STALE_CLIENTID)
	case arguments.CsaSequence != owner.creationSequence+1:
		return statusError(nfsv4.NFS4ERR_SEQ_MISORDERED)
	case arguments.CsaFlags&^knownFlags != 0, fore.CaMaxrequests == 0:
		return errInvalid
	case min(fore.CaMaxrequestsize, fore.CaMaxresponsesize) < minMessageBytes:
		return statusError(nfsv4.NFS4ERR_TOOSMALL)
	case owner.core == nil:
		err = c.confirmClient(owner)
	}
	if err != nil {
		return err
	}
	created := newSession(owner, &arguments.CsaForeChanAttrs)
	created.backchannel.setProgram(arguments.CsaCbProgram, arguments.CsaSecParms)
	flags := arguments.CsaFlags & nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN
	if flags != 0 {
		created.backchannel.setConnection(c.conn)
	}
	err = c.server.addSession(created)
	if err != nil {
		return err
	}
	backLimits := arguments.CsaBackChanAttrs
	backLimits.CaMaxrequests, backLimits.CaHeaderpadsize, backLimits.CaRdmaIrd = 1, 0, nil
	c.conn.hasUnknownSession.Store(false)
	owner.creationSequence++
	owner.lastCreation = &nfsv4.CreateSession4resok{
		CsrSessionid: created.id, CsrSequence: arguments.CsaSequence, CsrFlags: flags,
		CsrForeChanAttrs: created.limits, CsrBackChanAttrs: backLimits,
	}
	return c.appendResults(owner.lastCreation)
}

func newSession(owner *client, requested *nfsv4.ChannelAttrs4) *protocolSession {
	created := &protocolSession{client: owner, limits: nfsv4.ChannelAttrs4{
		CaMaxrequestsize:        min(requested.CaMaxrequestsize, oncrpc.MaxRecordBytes),
		CaMaxresponsesize:       min(requested.CaMaxresponsesize, oncrpc.MaxRecordBytes),
		CaMaxresponsesizeCached: min(requested.CaMaxresponsesizeCached, maxCachedReplyBytes),
		CaMaxoperations:         min(requested.CaMaxoperations, maxOperationCount),
		CaMaxrequests:           min(requested.CaMaxrequests, maxSlotCount),
	}}
	created.slots = make([]slot, created.limits.CaMaxrequests)
	_, _ = rand.Read(created.id[:]) // never fails
	return created
}

func (s *Server) addSession(added *protocolSession) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner := added.client
	if s.clients[owner.id] != owner {
		return statusError(nfsv4.NFS4ERR_STALE_CLIENTID)
	}
	if len(owner.sessions) == maxSessionsPerClient {
		return errNoSpace
	}
	s.sessions[added.id], owner.sessions = added, append(owner.sessions, added)
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	owner.presence.recordRequest(0)
	return nil
}

// findSession returns the session with id, if the caller has the address of its client.
func (c *compound) findSession(id sessionID) (*protocolSession, error) {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	found := c.server.sessions[id]
	if found == nil || found.client.owner.address != c.conn.address {
		if c.conn.destroyedSession == nil || *c.conn.destroyedSession != id {
			c.conn.hasUnknownSession.Store(true)
		}
		return nil, statusError(nfsv4.NFS4ERR_BADSESSION)
	}
	return found, nil
}

func (c *compound) destroySession(id sessionID) error {
	found, err := c.findSession(id)
	if err != nil {
		return err
	}
	if found == c.session && c.operationIndex+1 < c.operationCount {
		return statusError(nfsv4.NFS4ERR_NOT_ONLY_OP)
	}
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	delete(c.server.sessions, id)
	c.conn.destroyedSession = &id
	owner := found.client
	owner.sessions = slices.DeleteFunc(owner.sessions, func(other *protocolSession) bool { return other == found })
	return nil
}

func (c *compound) bindConnection(arguments *nfsv4.BindConnToSession4args) error {
	found, err := c.findSession(arguments.BctsaSessid)
	if err != nil {
		return err
	}
	direction := nfsv4.CDFS4_BOTH
	switch arguments.BctsaDir {
	case nfsv4.CDFC4_FORE:
		direction = nfsv4.CDFS4_FORE
	case nfsv4.CDFC4_BACK:
		direction = nfsv4.CDFS4_BACK
	}
	if direction != nfsv4.CDFS4_FORE {
		found.backchannel.setConnection(c.conn)
		go found.client.repeatNotifications() // The end of the core also ends the callbacks.
	}
	return c.appendResults(&nfsv4.BindConnToSession4resok{BctsrSessid: found.id, BctsrDir: direction})
}

// beginRequest is SEQUENCE. It takes a slot, or finds the reply to an earlier copy of the request.
func (c *compound) beginRequest(arguments *nfsv4.Sequence4args) error {
	c.callID, c.operations = makeCallID(arguments), c.call.Arguments.Bytes
	found, err := c.findSession(arguments.SaSessionid)
	switch {
	case err != nil:
		return cmp.Or(c.recordRefusedCall(), err)
	case arguments.SaSlotid >= uint32(len(found.slots)):
		return statusError(nfsv4.NFS4ERR_BADSLOT)
	case c.operationCount > found.limits.CaMaxoperations:
		return statusError(nfsv4.NFS4ERR_TOO_MANY_OPS)
	case uint32(c.call.RecordBytes) > found.limits.CaMaxrequestsize:
		return statusError(nfsv4.NFS4ERR_REQ_TOO_BIG)
	}
	owner, used, remaining := found.client, &found.slots[arguments.SaSlotid], c.call.Arguments.Bytes
	digest := xxhash.Sum64(remaining[:min(len(remaining), comparedRequestBytes)]) + uint64(c.user.uid)
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	for arguments.SaSequenceid == used.sequence && used.isRunning {
		owner.awaitRequest(used)
	}
	isRepetition := arguments.SaSequenceid == used.sequence
	switch {
	case isRepetition && len(used.reply) > 0 && digest != used.digest:
		return statusError(nfsv4.NFS4ERR_SEQ_FALSE_RETRY)
	case isRepetition && len(used.reply) > 0:
		c.replay = slices.Clone(used.reply)
		return nil
	case arguments.SaSequenceid != used.sequence+1:
		return statusError(nfsv4.NFS4ERR_SEQ_MISORDERED)
	case used.isRunning: // The client has given up the previous request, which must end first.
		return errDelay
	}
	used.sequence, used.digest, used.isRunning = arguments.SaSequenceid, digest, true
	found.releaseReports(used, arguments.SaSlotid, arguments.SaHighestSlotid)
	c.client, c.session, c.slot, c.mustCache = owner, found, used, arguments.SaCachethis
	owner.presence.recordRequest(1)
	owner.presence.conn = c.conn
	// No flag reports expired locks. Linux would send a new OPEN for every open, and give up those of outdated views
	// without a CLOSE. It learns of the expiry when it uses the stateid of the lock.
	var flags uint32
	if found.backchannel.isBroken() {
		flags |= nfsv4.SEQ4_STATUS_CB_PATH_DOWN_SESSION
	}
	highestSlot := uint32(len(found.slots) - 1)
	_, _ = c.reply.Write(found.id[:])
	c.reply.AppendUint32(arguments.SaSequenceid, arguments.SaSlotid, highestSlot, highestSlot, flags)
	return nil
}

// awaitRequest releases c.mutex until the request of running has ended. After NFS4ERR_DELAY, Linux would stop all calls
// and renewals of the host for 15 s.
func (c *client) awaitRequest(running *slot) {
	if running.done == nil {
		running.done = make(chan struct{})
	}
	done := running.done
	c.mutex.Unlock()
	defer c.mutex.Lock()
	<-done
}

// finishRequest frees the slot, and stores reply, whose count of results is at countOffset. If it is too large, which
// only a request without a change can be, it stores the refusal of a repetition.
func (c *compound) finishRequest(reply []byte, countOffset int) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.client.presence.recordRequest(-1)
	if c.slot.done != nil {
		close(c.slot.done)
	}
	c.session.eventCount++
	c.slot.isRunning, c.slot.done, c.slot.reports.endTime = false, nil, c.session.eventCount
	if len(reply) <= maxCachedReplyBytes {
		c.slot.reply = append(c.slot.reply[:0], reply...)
		return
	}
	const refusal = uint32(nfsv4.NFS4ERR_RETRY_UNCACHED_REP)
	secondResult := countOffset + 4 + sequenceResultBytes
	stored := oncrpc.Buffer{Bytes: append(c.slot.reply[:0], reply[:secondResult+4]...)}
	stored.SetUint32(0, refusal)
	stored.SetUint32(countOffset, 2)
	stored.AppendUint32(refusal)
	if nfsv4.NfsOpnum4(binary.BigEndian.Uint32(reply[secondResult:])) == nfsv4.OP_SETATTR {
		stored.AppendUint32(0)
	}
	c.slot.reply = stored.Bytes
}
