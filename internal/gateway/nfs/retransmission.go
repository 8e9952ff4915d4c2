package nfs

import (
	"encoding/binary"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A session does not outlast its gateway, but a change of a name must still run once:
//
//  1. The shard stores the call id of the change with its result. That id is made of its session, slot and sequence.
//  2. After a failure the host retransmits its unanswered requests, and only those. The next gateway refuses their
//     session, and records the call id of each.
//  3. The host repeats them in its new session. One whose call id the inventory has is answered without a change.
//
// No other process of the host can take that answer, because the kernel keeps the directory locked meanwhile.

const (
	maxRefusedCallCount = 65536
	// refusedCallLifetime is far longer than a takeover.
	refusedCallLifetime = 2 * callTimeout
)

// refusedCallKey identifies a request apart from its session.
type refusedCallKey struct {
	hostName string
	digest   uint64
}

type refusedCall struct {
	callID uint64
	// deadline is on clock.Now.
	deadline time.Duration
}

// makeCallID is never 0.
func makeCallID(sequence *nfsv4.Sequence4args) uint64 {
	var fields [24]byte
	copy(fields[:], sequence.SaSessionid[:])
	binary.BigEndian.PutUint64(fields[16:], uint64(sequence.SaSlotid)<<32|uint64(sequence.SaSequenceid))
	return xxhash.Sum64(fields[:]) | 1
}

// identifyNameChange hashes the operations of c up to its first change of a name. It omits the attributes and the
// owners, which a client can encode anew.
func (c *compound) identifyNameChange() (key refusedCallKey, isNameChange bool) {
	input := oncrpc.Decoder{Bytes: c.operations[:min(len(c.operations), maxArgumentBytes)]}
	for range min(c.operationCount, maxOperationCount) {
		remaining := input.Bytes
		operation, _, err := nfsv4.ReadNfsArgop4(&input)
		if err != nil {
			break
		}
		names, isNameChange := listChangedNames(operation)
		if !isNameChange {
			continue
		}
		digest := xxhash.New()
		_, _ = digest.Write(c.operations[:min(len(c.operations), maxArgumentBytes)-len(remaining)+4]) // never fails
		_, _ = digest.WriteString(names)
		return refusedCallKey{c.formatHostName(), digest.Sum64() + uint64(c.user.uid)}, true
	}
	return key, false
}

func listChangedNames(operation nfsv4.NfsArgop4) (names string, isNameChange bool) {
	switch operation := operation.(type) {
	case *nfsv4.NfsArgop4_OP_CREATE:
		return operation.Opcreate.Objname, true
	case *nfsv4.NfsArgop4_OP_LINK:
		return operation.Oplink.Newname, true
	case *nfsv4.NfsArgop4_OP_REMOVE:
		return operation.Opremove.Target, true
	case *nfsv4.NfsArgop4_OP_RENAME:
		return operation.Oprename.Oldname + "/" + operation.Oprename.Newname, true
	case *nfsv4.NfsArgop4_OP_OPEN:
		claim, isByName := operation.Opopen.Claim.(*nfsv4.OpenClaim4_CLAIM_NULL)
		if isByName && canAddEntry(operation) {
			return claim.File, true
		}
	}
	return "", false
}

// recordRefusedCall is step 2.
func (c *compound) recordRefusedCall() {
	key, isNameChange := c.identifyNameChange()
	if isNameChange {
		deadline := clock.Now() + refusedCallLifetime
		c.server.refusedCalls.setValue(key, refusedCall{c.callID, deadline})
		c.server.lastRefusalDeadline.Store(int64(deadline))
	}
}

// takeAppliedCall is step 3. It returns the inode that the earlier attempt of c has created, linked, moved or removed.
func (c *compound) takeAppliedCall() (inode model.InodeID, hasApplied bool) {
	if int64(clock.Now()) >= c.server.lastRefusalDeadline.Load() {
		return 0, false
	}
	key, _ := c.identifyNameChange()
	refused, _ := c.server.refusedCalls.takeValue(key)
	if clock.Now() >= refused.deadline {
		return 0, false
	}
	inode, hasApplied = c.client.appliedCalls[refused.callID]
	if hasApplied {
		repetitionCounter.Inc()
	}
	return inode, hasApplied
}

// findRepeatedCreation returns the entry at location if the earlier attempt of c has created it, and otherwise nil. If
// another host has replaced it since, the request counts as having come after that.
func (c *compound) findRepeatedCreation(location model.Location) (*model.Stat, error) {
	inode, hasApplied := c.takeAppliedCall()
	if !hasApplied {
		return nil, nil
	}
	entry, err := c.client.core.LookupName(location, remote.LookupOptions{})
	if err != nil || entry.Stat.Inode != inode {
		return nil, remote.IgnoreGone(err)
	}
	return &entry.Stat, nil
}
