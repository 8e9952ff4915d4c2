package nfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// A share reservation excludes the opens of NFS hosts on every gateway. Few opens have one, so those pay for all:
//
//  1. Each gateway has a copy of the cluster's reservations, which it checks under the mutex of the file at each open.
//  2. An open with a reservation adds it to the cluster's as pending. It then has each gateway renew its copy and look
//     for a conflicting open. It waits out the copy of a gateway that is down.
//  3. It confirms the reservation, or removes it.
//
// So of two conflicting opens at least one sees the other. A file has at most one pending reservation, and an open that
// meets it waits for step 3. So only an open that has succeeded denies another.

const (
	reservationCopyLifetime = 2 * time.Second
	// pendingPollInterval separates the attempts of an open that has met a pending reservation.
	pendingPollInterval = 10 * time.Millisecond
	errShareDenied      = statusError(nfsv4.NFS4ERR_SHARE_DENIED)
)

// checkOpens is step 2 on one gateway. It fails with status.WouldBlock if an open conflicts.
var checkOpens = rpc.NewMethod[namespace.Reservation, wire.Empty](1349, "nfs.check_opens")

// reservationCopy is never changed.
type reservationCopy struct {
	byInode map[model.InodeID][]namespace.Reservation
	// fetchTime, on clock.Now, precedes the query.
	fetchTime time.Duration
}

// reservationCache has the copy of a gateway. mutex is held during a query.
type reservationCache struct {
	mutex   sync.Mutex
	current atomic.Pointer[reservationCopy]
}

// fetchReservations returns a copy that is no older than minTime, on clock.Now.
func (s *Server) fetchReservations(ctx context.Context, minTime time.Duration) (*reservationCopy, error) {
	cache := &s.reservations
	if current := cache.current.Load(); current != nil && current.fetchTime >= minTime {
		return current, nil
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if current := cache.current.Load(); current != nil && current.fetchTime >= minTime {
		return current, nil
	}
	fetched := &reservationCopy{byInode: map[model.InodeID][]namespace.Reservation{}, fetchTime: clock.Now()}
	list, err := namespace.ListReservations.Call(ctx, s.Shards, model.RootDirectory.Home(), &wire.Empty{})
	if err != nil {
		return nil, err
	}
	for _, listed := range list.Reservations {
		fetched.byInode[listed.Inode] = append(fetched.byInode[listed.Inode], listed)
	}
	cache.current.Store(fetched)
	return fetched, nil
}

// makeReservationOwner is the same on every gateway.
func (c *client) makeReservationOwner(owner string) uint64 { return c.id ^ makeOwnerID(owner) }

// checkReservations is step 1. It fails with refusal if another owner denies mode, and with errDelay if that is
// pending.
func (c *client) checkReservations(inode model.InodeID, owner string, mode openMode, refusal error) (result error) {
	ctx, now := c.remote.NewCallContext(), clock.Now()
	for _, minTime := range [...]time.Duration{now - reservationCopyLifetime, now} { // A reservation can have ended.
		current, err := c.server.fetchReservations(ctx, minTime)
		if err != nil {
			return err
		}
		result = nil
		for _, other := range current.byInode[inode] {
			switch {
			case other.Deny&uint32(mode) == 0 || other.Owner == c.makeReservationOwner(owner):
			case other.IsPending:
				result = cmp.Or[error](result, errDelay)
			default:
				result = refusal
			}
		}
		if result == nil {
			break
		}
	}
	return result
}

// findConflictingOpen is checkOpens. s is nil if the gateway has no export.
func (s *Server) findConflictingOpen(
	ctx context.Context, _ *rpc.Conn, added *namespace.Reservation,
) (*wire.Empty, error) {
	if s == nil {
		return nil, nil
	}
	_, err := s.fetchReservations(ctx, clock.Now())
	if err != nil {
		return nil, err
	}
	for _, c := range s.listClients() {
		if c.hasConflictingOpen(added) && c.hasLease() {
			return nil, status.Errorf(status.WouldBlock, "host %q has the file open", c.hostName)
		}
	}
	return nil, nil
}

func (c *client) hasConflictingOpen(added *namespace.Reservation) bool {
	file := c.lockFile(added.Inode)
	defer c.unlockFile(file)
	return slices.ContainsFunc(file.views, func(v *view) bool {
		return slices.ContainsFunc(v.opens, func(open *openState) bool {
			return uint32(open.mode)&added.Deny != 0 && c.makeReservationOwner(open.owner) != added.Owner
		})
	})
}

// checkAllGateways is the rest of step 2.
func (s *Server) checkAllGateways(ctx context.Context, added *namespace.Reservation) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	topology := s.Router.Topology()
	var calls errgroup.Group
	for _, node := range topology.ListNodes() {
		calls.Go(func() error {
			err := s.callGateway(ctx, node, added)
			switch {
			case err == nil:
				return nil
			case status.Is(err, status.WouldBlock):
				return errShareDenied
			case topology.IsUp(node) || clock.Sleep(ctx, reservationCopyLifetime*10/9) != nil:
				return errDelay
			}
			return nil
		})
	}
	return calls.Wait()
}

func (s *Server) callGateway(ctx context.Context, node membership.NodeID, added *namespace.Reservation) error {
	conn, err := s.Router.GetConn(ctx, node)
	if err == nil {
		_, err = checkOpens.Call(ctx, conn, added)
	}
	return err
}

// reservationSet has the reservations of one client. mutex is held during a command.
type reservationSet struct {
	mutex    sync.Mutex
	members  []*namespace.Reservation
	sequence uint64
	// isUnsent means that the cluster can have others.
	isUnsent bool
}

// replaceReservations sends the reservations of c with added and without removed. After an error it has none of added,
// and a later call repeats the removals.
func (c *client) replaceReservations(removed []*namespace.Reservation, added ...*namespace.Reservation) error {
	set := &c.reservations
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(removed)+len(added) == 0 && !set.isUnsent {
		return nil
	}
	lease := c.remote.GetLease()
	set.members = slices.DeleteFunc(set.members, func(member *namespace.Reservation) bool {
		return member.Epoch != lease.Epoch() || slices.Contains(removed, member)
	})
	for _, member := range added {
		member.Epoch = lease.Epoch()
	}
	set.sequence++
	command := &namespace.SetReservationsCommand{Host: c.hostName, ID: model.RequestID{
		Epoch: lease.Epoch(), Sequence: protocol.GetFirstSequence(lease.Name().AdoptionCount) + set.sequence,
	}}
	for _, member := range slices.Concat(set.members, added) {
		command.Reservations = append(command.Reservations, *member)
	}
	_, err := namespace.SetReservations.Call(c.remote.NewCallContext(), c.server.Shards, model.RootDirectory.Home(),
		command)
	set.isUnsent = remote.IsOutcomeUnknown(err) || err != nil && len(added) > 0
	if err == nil {
		set.members = append(set.members, added...)
	}
	return err
}

// adoptReservations keeps those of the lease of t in force until the host has reclaimed its own.
func (c *client) adoptReservations(ctx context.Context, t *takeover) error {
	all, err := c.server.fetchReservations(ctx, clock.Now())
	if err != nil {
		return err
	}
	for _, reservations := range all.byInode {
		for _, reservation := range reservations {
			if reservation.Epoch == t.lease.Epoch() {
				t.reservations = append(t.reservations, &reservation)
			}
		}
	}
	c.reservations.members = slices.Clone(t.reservations)
	return nil
}

// lockForOpen returns the openFile of inode with its mutex, unless c conflicts with a reservation or with an open.
func (c *openCall) lockForOpen(inode model.InodeID) (file *openFile, err error) {
	err = c.addReservation(inode)
	if err != nil {
		return nil, err
	}
	err = c.retryWhilePending(func() error {
		file = c.client.lockFile(inode)
		err := c.client.checkReservations(inode, c.owner, c.mode, errShareDenied)
		if err != nil {
			c.client.unlockFile(file)
		}
		return err
	})
	return file, err
}

// retryWhilePending repeats attempt while it fails with errDelay. After callTimeout it leaves that to the host.
func (c *openCall) retryWhilePending(attempt func() error) error {
	for deadline := clock.Now() + callTimeout; ; {
		err := attempt()
		if !errors.Is(err, errDelay) || clock.Now() > deadline || clock.Sleep(c.ctx, pendingPollInterval) != nil {
			return err
		}
	}
}

// addReservation is step 2.
func (c *openCall) addReservation(inode model.InodeID) error {
	if c.deny == nfsv4.OPEN4_SHARE_DENY_NONE {
		return nil
	}
	added := &namespace.Reservation{
		Inode: inode, Owner: c.client.makeReservationOwner(c.owner), Deny: c.deny, IsPending: true,
	}
	_, err := c.client.remote.AwaitTrustedLease(c.client.remote.NewCallContext())
	if err != nil {
		return err
	}
	err = c.retryWhilePending(func() error {
		err := c.client.replaceReservations(c.reservations, added)
		c.reservations = []*namespace.Reservation{added}
		if status.Is(err, status.WouldBlock) {
			return errDelay
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.server.checkAllGateways(c.ctx, added)
}

// settleReservations is step 3. If its command fails, a later one repeats it.
func (c *openCall) settleReservations() {
	if len(c.reservations) == 0 {
		return
	}
	removed := c.reservations
	if set := &c.client.reservations; c.keepsReservations {
		set.mutex.Lock()
		set.isUnsent = set.isUnsent || removed[0].IsPending
		removed[0].IsPending, removed = false, nil
		set.mutex.Unlock()
	}
	c.convertError(c.client.replaceReservations(removed))
}

// reclaimReservation gives c the reservation that the lease of t has for it. It fails if that has ended.
func (c *openCall) reclaimReservation(t *takeover, inode model.InodeID) error {
	if c.deny == nfsv4.OPEN4_SHARE_DENY_NONE {
		return nil
	}
	added := &namespace.Reservation{Inode: inode, Owner: c.client.makeReservationOwner(c.owner), Deny: c.deny}
	missing := c.deny
	for _, held := range t.reservations {
		if held.Inode == inode && held.Owner == added.Owner {
			missing &^= held.Deny
		}
	}
	if missing != 0 || t.lease.IsFenced() {
		return errReclaimBad
	}
	c.reservations = []*namespace.Reservation{added}
	return c.client.replaceReservations(nil, added)
}

func (o *openState) getDeny() (deny uint32) {
	for _, reservation := range o.reservations {
		deny |= reservation.Deny
	}
	return deny
}

// lowerDeny leaves open one reservation with deny, or none. It requires the mutex of the openFile.
func (c *client) lowerDeny(open *openState, deny uint32) error {
	if deny == open.getDeny() {
		return nil
	}
	removed := open.reservations
	open.reservations = nil
	if deny != nfsv4.OPEN4_SHARE_DENY_NONE {
		lowered := &namespace.Reservation{Inode: removed[0].Inode, Owner: removed[0].Owner, Deny: deny}
		open.reservations = append(open.reservations, lowered)
	}
	if removed[0].Epoch != c.remote.GetLease().Epoch() { // They have ended with their lease.
		return c.replaceReservations(removed)
	}
	return c.replaceReservations(removed, open.reservations...)
}
