package nfs

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"regexp"
	"sync"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

const (
	maxClientCount = 4096
	// serverName is the scope of every gateway. Linux gives up its locks if the scope changes, so only the owner has the
	// id of the cluster.
	serverName = "duplexfs"
	// requestFlags has the flags that the request of EXCHANGE_ID may have.
	requestFlags = nfsv4.EXCHGID4_FLAG_SUPP_MOVED_REFER | nfsv4.EXCHGID4_FLAG_SUPP_MOVED_MIGR |
		nfsv4.EXCHGID4_FLAG_SUPP_FENCE_OPS | nfsv4.EXCHGID4_FLAG_BIND_PRINC_STATEID | nfsv4.EXCHGID4_FLAG_MASK_PNFS |
		nfsv4.EXCHGID4_FLAG_UPD_CONFIRMED_REC_A
)

var hostLabelPattern = regexp.MustCompile(`^[A-Za-z0-9-]{1,32}`)

// clientOwner identifies a machine across its reboots. With the address, no machine can end the state of another.
type clientOwner struct {
	address netip.Addr
	name    string
}

// client is the state of one boot of one machine.
type client struct {
	server *Server
	// id is the same on every gateway. So a machine that mounts two gateways sees one server, and uses only the first.
	id uint64
	// instanceID is random.
	instanceID uint64
	owner      clientOwner
	verifier   [8]byte
	hostName   string
	export     *export
	// preservesUnlinked means that it sends no silly rename for the unlink of an open file.
	preservesUnlinked bool

	// creationMutex serializes CREATE_SESSION and the end of the client, and guards the next two fields.
	creationMutex    sync.Mutex
	creationSequence uint32
	lastCreation     *nfsv4.CreateSession4resok
	// These are set before isConfirmed, which the mutex of the server guards with sessions.
	clusterID    uint64
	core         *session.Session
	remote       *remote.Client
	router       *membership.Router
	appliedCalls map[uint64]protocol.AppliedCall
	isConfirmed  bool
	sessions     []*protocolSession

	// takeover is nil once the client has finished its reclaims.
	takeover atomic.Pointer[takeover]
	// hasFinishedTakeover is set later, when the interrupted closes have been published.
	hasFinishedTakeover atomic.Bool
	reservations        reservationSet
	viewStore           viewStore

	directories *boundedMap[model.InodeID, knownDirectory]
	openers     *boundedMap[openerKey, user]
	// replacements maps the id of a directory to its *replacement.
	replacements sync.Map
	// interruptedCreations maps the id of a file to its session.Remains: see interrupted_calls.go.
	interruptedCreations sync.Map
	lastListing          atomic.Pointer[sortedListing]
	// longNames has the names that do not fit their file handles.
	longNames *boundedMap[fileHandle, string]

	// redirects has keys with only a location, and keys with only an inode. Additions require mutex.
	redirects *boundedMap[model.FileRef, *redirect]
	// missedNotifications has the lock notifications that the host has not answered. mutex guards it.
	missedNotifications map[lockNotification]struct{}
	// changeCount numbers the drafts, and failureCount counts their failed publications.
	changeCount, failureCount atomic.Uint64
	// publicationSequences has, by a hash of the inode, the changeCount after the last publication.
	publicationSequences [256]atomic.Uint64

	mutex    sync.Mutex
	presence presence
	openTable
}

func makeRandomID() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	return binary.BigEndian.Uint64(random[:])
}

// getIncarnation identifies lease, among those of its host, in file handles.
func getIncarnation(lease *remote.Lease) uint32 { return uint32(lease.Epoch().Counter()) }

func (c *client) getIncarnation() uint32 { return getIncarnation(c.remote.GetLease()) }

// formatHostName returns the name under which status, locks and the audit log show the caller.
func (c *compound) formatHostName() string {
	name := "nfs-" + c.conn.address.String()
	if credentials := c.call.Credentials; credentials != nil && hostLabelPattern.Match(credentials.MachineName) {
		name += "-" + string(hostLabelPattern.Find(credentials.MachineName))
	}
	return name
}

// findClientByOwner requires s.mutex.
func (s *Server) findClientByOwner(owner clientOwner, isConfirmed bool) *client {
	for _, candidate := range s.clients {
		if candidate.owner == owner && candidate.isConfirmed == isConfirmed {
			return candidate
		}
	}
	return nil
}

// listClients returns the confirmed clients. s can be nil.
func (s *Server) listClients() (clients []*client) {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.clients {
		if c.isConfirmed {
			clients = append(clients, c)
		}
	}
	return clients
}

// findClient returns the client with id, if the caller has its address.
func (c *compound) findClient(id uint64) (*client, error) {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	found := c.server.clients[id]
	if found == nil || found.owner.address != c.conn.address {
		return nil, statusError(nfsv4.NFS4ERR_STALE_CLIENTID)
	}
	return found, nil
}

func (c *compound) exchangeID(arguments *nfsv4.ExchangeId4args) error {
	if arguments.EiaFlags&^requestFlags != 0 {
		return errInvalid
	}
	if arguments.EiaStateProtect.GetSpaHow() != nfsv4.SP4_NONE { // The other kinds need Kerberos.
		return statusError(nfsv4.NFS4ERR_ENCR_ALG_UNSUPP)
	}
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	clusterID, err := c.server.AwaitClusterID(ctx)
	if err != nil {
		return errDelay
	}
	// A host sends all requests for one owner over its first connection, so clusters need different ones.
	serverOwner := nfsv4.ServerOwner4{SoMajorId: fmt.Appendf(nil, "%s-%016x", serverName, clusterID)}
	found, isConfirmed, err := c.registerClient(arguments)
	if err != nil {
		return err
	}
	found.creationMutex.Lock()
	defer found.creationMutex.Unlock()
	results := &nfsv4.ExchangeId4resok{
		EirClientid: found.id, EirSequenceid: found.creationSequence + 1, EirFlags: nfsv4.EXCHGID4_FLAG_USE_NON_PNFS,
		EirStateProtect: &nfsv4.StateProtect4R_SP4_NONE{},
		EirServerOwner:  serverOwner, EirServerScope: []byte(serverName),
	}
	if isConfirmed {
		results.EirFlags |= nfsv4.EXCHGID4_FLAG_CONFIRMED_R
	}
	return c.appendResults(results)
}

// registerClient returns the confirmed client that arguments names, or else a new one.
func (c *compound) registerClient(arguments *nfsv4.ExchangeId4args) (found *client, isConfirmed bool, err error) {
	s, verifier := c.server, arguments.EiaClientowner.CoVerifier
	owner := clientOwner{c.conn.address, string(arguments.EiaClientowner.CoOwnerid)}
	isUpdate := arguments.EiaFlags&nfsv4.EXCHGID4_FLAG_UPD_CONFIRMED_REC_A != 0
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch confirmed := s.findClientByOwner(owner, true); {
	case confirmed != nil && confirmed.verifier == verifier:
		return confirmed, true, nil
	case isUpdate && confirmed == nil:
		return nil, false, statusError(nfsv4.NFS4ERR_NOENT)
	case isUpdate:
		return nil, false, statusError(nfsv4.NFS4ERR_NOT_SAME)
	}
	if unconfirmed := s.findClientByOwner(owner, false); unconfirmed != nil {
		s.removeClient(unconfirmed, keptLease)
	}
	if len(s.clients) >= maxClientCount || c.ctx.Err() != nil {
		return nil, false, errDelay
	}
	found = &client{
		server: s, id: xxhash.Sum64String(owner.address.String() + owner.name + string(verifier[:])),
		instanceID: makeRandomID(), owner: owner, verifier: verifier, hostName: c.formatHostName(),
		export: c.conn.export, openTable: newOpenTable(),
		preservesUnlinked: preservesUnlinked(arguments.EiaClientImplId),
		openers:           newBoundedMap[openerKey, user](maxOpenerCount),
		directories:       newBoundedMap[model.InodeID, knownDirectory](maxKnownDirectoryCount),
		redirects:         newBoundedMap[model.FileRef, *redirect](maxRedirectCount),
		longNames:         newBoundedMap[fileHandle, string](maxLongNameCount),
	}
	found.creationSequence = uint32(makeRandomID())
	s.clients[found.id] = found
	return found, false, nil
}

// confirmClient connects added to the gateways, and ends the state of the machine's previous boot. It requires
// added.creationMutex.
func (c *compound) confirmClient(added *client) error {
	s := c.server
	if s.Router.ShardCount() == 0 {
		return errDelay
	}
	err := s.connectHost(c.ctx, added, c.conn.hasUnknownSession.Load())
	if err != nil {
		s.logError("an NFS client cannot connect", added.hostName, err)
		if remote.IsOutcomeUnknown(err) {
			return errDelay
		}
		return statusError(nfsv4.NFS4ERR_SERVERFAULT)
	}
	clientGauge.Inc()
	slog.Info("an NFS client has connected", "audit", true, "host", added.hostName, "prefix", added.export.prefix)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients[added.id] != added {
		return statusError(nfsv4.NFS4ERR_STALE_CLIENTID)
	}
	if previous := s.findClientByOwner(added.owner, true); previous != nil {
		s.removeClient(previous, releasedLease)
	}
	added.isConfirmed = true
	return nil
}

// leaseFate says what the removal of a client does with its lease.
type leaseFate bool

const (
	// keptLease can be adopted until it expires.
	keptLease leaseFate = false
	// releasedLease frees the locks, and makes conflict copies of the committed drafts.
	releasedLease leaseFate = true
)

// removeClient publishes nothing. It requires s.mutex.
func (s *Server) removeClient(c *client, fate leaseFate) {
	if s.clients[c.id] != c {
		return
	}
	delete(s.clients, c.id)
	for _, ended := range c.sessions {
		delete(s.sessions, ended.id)
	}
	s.tasks.Go(func() {
		c.creationMutex.Lock()
		defer c.creationMutex.Unlock()
		if c.core == nil {
			return
		}
		defer clientGauge.Dec()
		defer c.router.Close()
		c.core.Close()
		if fate == releasedLease {
			ctx, cancel := context.WithTimeout(context.Background(), remote.CloseTimeout)
			defer cancel()
			c.sendRelease(ctx, c.remote.GetLease())
		}
	})
}

func (c *compound) destroyClient(id uint64) error {
	found, err := c.findClient(id)
	if err != nil {
		return err
	}
	hasState := found.hasState()
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	if hasState || len(found.sessions) > 0 {
		return statusError(nfsv4.NFS4ERR_CLIENTID_BUSY)
	}
	c.server.removeClient(found, releasedLease)
	return nil
}
