package nfs

import (
	"errors"
	"sync"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// If a second gateway fails during a takeover, the third sees no retransmission of the call that has applied. A removal
// or a rename then finds no source. It succeeds if the inventory has it among the lease's last changes: a host that has
// had the reply knows the name to be absent, and does not ask.
//
// A create gets no such answer. Another process of the host can be asking for the same name, to use it as a lock.

// repetitionPeriod is far longer than a host needs from its last reclaim to its repetitions.
const repetitionPeriod = 10 * time.Second

// lastNameChanges holds the protocol.Inventory.NameChanges that no request has repeated.
type lastNameChanges struct {
	mutex   sync.Mutex
	digests map[uint64]bool
	// deadline is on clock.Now.
	deadline time.Duration
}

func (l *lastNameChanges) setDigests(digests []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.digests, l.deadline = map[uint64]bool{}, clock.Now()+repetitionPeriod
	for _, digest := range digests {
		l.digests[digest] = true
	}
}

func (l *lastNameChanges) takeDigest(digest uint64) (isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if clock.Now() > l.deadline {
		l.digests = nil
	}
	defer delete(l.digests, digest)
	return l.digests[digest]
}

func (o *object) makeLocation(name string) model.Location {
	return model.Location{Directory: o.stat.Inode, Name: name}
}

// acceptRepeatedRemoval follows a REMOVE of name that has ended with err.
func (c *compound) acceptRepeatedRemoval(name string, err error) error {
	if !errors.Is(err, remote.ErrNotFound) || c.current.stat == nil {
		return err
	}
	if !c.client.lastNameChanges.takeDigest(protocol.DigestNameChange(c.current.makeLocation(name), model.Location{})) {
		return err
	}
	return c.appendResults(new(c.recordEntryChange(&c.current, 0)))
}

// acceptRepeatedRename follows a RENAME that has ended with err.
func (c *compound) acceptRepeatedRename(arguments *nfsv4.Rename4args, err error) error {
	if !errors.Is(err, remote.ErrNotFound) || c.saved.stat == nil || c.authorizeDirectory(&c.current, 0) != nil {
		return err
	}
	source, target := c.saved.makeLocation(arguments.Oldname), c.current.makeLocation(arguments.Newname)
	changes := &c.client.lastNameChanges
	hasApplied := changes.takeDigest(protocol.DigestNameChange(source, target)) ||
		parseSillyRename(source, target) != 0 && changes.takeDigest(protocol.DigestNameChange(source, model.Location{}))
	if !hasApplied {
		return err
	}
	return c.appendRenameResults(0)
}
