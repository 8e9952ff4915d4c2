package nfs

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
)

// maxStateCount bounds the opens and the lock owners of one client.
const maxStateCount = 65536

type stateKey = [12]byte

var (
	currentStateID = nfsv4.Stateid4{Seqid: 1}
	invalidStateID = nfsv4.Stateid4{Seqid: math.MaxUint32}
	bypassStateID  = nfsv4.Stateid4{Seqid: math.MaxUint32, Other: stateKey(slices.Repeat([]byte{0xff}, 12))}
)

// state is what a stateid names: an open, or the locks of one owner through it. The mutex of the client guards it.
type state struct {
	id   nfsv4.Stateid4
	open *openState
	lock *lockState
	// lockLease is the lease under which lock has ranges, or nil.
	lockLease *remote.Lease
}

func (s *state) isRevoked() bool { return s.lockLease != nil && s.lockLease.IsFenced() }

// openTable is the part of a client that describes its open files. The client's mutex guards its maps and counts.
type openTable struct {
	files      map[model.InodeID]*openFile
	states     map[stateKey]*state
	stateCount uint64
	// committedViews has the views whose durable changes an unlock of another file can publish. rewrittenViews has
	// those with an unpublished rewrite, committed or not.
	committedViews, rewrittenViews map[*view]struct{}
	// lostLockCounts has, by uid, the number of opens whose lost locks fence that user.
	lostLockCounts map[uint32]int
}

func newOpenTable() openTable {
	return openTable{
		files: map[model.InodeID]*openFile{}, states: map[stateKey]*state{},
		committedViews: map[*view]struct{}{}, rewrittenViews: map[*view]struct{}{}, lostLockCounts: map[uint32]int{},
	}
}

func (c *client) hasState() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.states) > 0
}

// checkStateLimit precedes the work for a new state.
func (c *client) checkStateLimit() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.states) >= maxStateCount {
		return errNoSpace
	}
	return nil
}

// addState gives added its stateid, with sequence number 0.
func (c *client) addState(added *state) *state {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stateCount++
	binary.BigEndian.PutUint32(added.id.Other[:], uint32(c.instanceID))
	binary.BigEndian.PutUint64(added.id.Other[4:], c.stateCount)
	c.states[added.id.Other] = added
	return added
}

func (c *client) removeState(removed *state) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.states, removed.id.Other)
}

func (c *client) setLockLease(changed *state, lease *remote.Lease) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changed.lockLease = lease
}

// advanceState follows a change of changed, and appends its new stateid, which also becomes the current one.
func (c *compound) advanceState(changed *state) {
	c.client.mutex.Lock()
	changed.id.Seqid = max(changed.id.Seqid+1, 1)
	c.current.stateID = new(changed.id)
	c.client.mutex.Unlock()
	_ = c.appendResults(c.current.stateID) // A buffer does not fail.
}

// findState returns the state of id, also if it fails because that has expired.
func (c *client) findState(id nfsv4.Stateid4) (*state, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch found := c.states[id.Other]; {
	case found == nil || id.Seqid != 0 && int32(id.Seqid-found.id.Seqid) > 0:
		return nil, errBadStateID
	case found.isRevoked():
		return found, statusError(nfsv4.NFS4ERR_EXPIRED)
	case id.Seqid != 0 && id.Seqid != found.id.Seqid:
		return nil, statusError(nfsv4.NFS4ERR_OLD_STATEID)
	default:
		return found, nil
	}
}

func (c *compound) substituteStateID(id nfsv4.Stateid4) nfsv4.Stateid4 {
	if id == currentStateID && c.current.stateID != nil {
		return *c.current.stateID
	}
	return id
}

// findFileState returns the state of id, which must belong to the current file handle.
func (c *compound) findFileState(id nfsv4.Stateid4) (*state, error) {
	found, err := c.client.findState(c.substituteStateID(id))
	if err == nil && found.open.view.handle != c.current.handle {
		return nil, errBadStateID
	}
	return found, err
}

// findOpen returns the open whose own stateid is id.
func (c *compound) findOpen(id nfsv4.Stateid4) (*openState, error) {
	found, err := c.findFileState(id)
	switch {
	case err != nil:
		return nil, err
	case found.lock != nil:
		return nil, errBadStateID
	}
	return found.open, nil
}

// isAnonymous reports whether id stands for I/O without an open.
func isAnonymous(id nfsv4.Stateid4) bool { return id == nfsv4.Stateid4{} || id == bypassStateID }

func (c *compound) testStateIDs(ids []nfsv4.Stateid4) error {
	c.reply.AppendUint32(uint32(len(ids)))
	for _, id := range ids {
		_, err := c.client.findState(id)
		c.reply.AppendUint32(uint32(c.convertError(err)))
	}
	return nil
}

func (c *compound) freeStateID(id nfsv4.Stateid4) error {
	id = c.substituteStateID(id)
	found, err := c.client.findState(id)
	if found == nil {
		return err
	}
	defer c.client.unlockFile(c.client.lockFile(found.open.view.handle.inode))
	found, err = c.client.findState(id)
	switch {
	case found == nil:
		return err
	case found.lock == nil || err == nil && len(found.lock.ranges) > 0:
		return statusError(nfsv4.NFS4ERR_LOCKS_HELD)
	}
	c.client.removeLockState(found.lock)
	return nil
}
