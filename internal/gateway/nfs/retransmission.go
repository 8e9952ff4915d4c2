package nfs

import (
	"context"
	"encoding/binary"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A session does not outlast its gateway, but a change of a name must still run once:
//
//  1. The shard stores the call id of the change with its result. That id is made of its session, slot and sequence.
//  2. After a failure the host retransmits its unanswered requests, and only those. The next gateway refuses their
//     session, and has a shard record the call id of each, since it can fail too.
//  3. The host repeats them in its new session. One whose call id the inventory has is answered without a change.
//
// No other process of the host can take that answer, because the kernel keeps the directory locked meanwhile.

const maxRefusedCallCount = 65536

// refusedCallKey identifies a request apart from its session.
type refusedCallKey struct{ host, digest uint64 }

func (s *Server) getRefusalShard(host uint64) statemachine.ShardID {
	return statemachine.ShardID(1 + host%uint64(s.Router.ShardCount()))
}

// expectRepetition notes that the cluster has a record of key, so that other requests need not ask.
func (s *Server) expectRepetition(key refusedCallKey) {
	s.refusedCalls.setValue(key, struct{}{})
	s.lastRefusalDeadline.Store(int64(clock.Now() + namespace.RefusedCallLifetime))
}

// loadRefusedCalls learns of the refused requests that hostName has yet to repeat, and adds them to t.
func (s *Server) loadRefusedCalls(ctx context.Context, hostName string, t *takeover) error {
	query := &namespace.CallAttempt{Host: xxhash.Sum64String(hostName)}
	list, err := namespace.ListRefusedCalls.Call(ctx, s.Shards, s.getRefusalShard(query.Host), query)
	if err != nil {
		return err
	}
	for _, digest := range list.Digests {
		key := refusedCallKey{query.Host, digest}
		s.expectRepetition(key)
		t.wasInterrupted[key] = true
	}
	return nil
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
		return refusedCallKey{xxhash.Sum64String(c.formatHostName()), digest.Sum64() + uint64(c.user.uid)}, true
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

// recordRefusedCall is step 2. If it fails, the host must retransmit the call again.
func (c *compound) recordRefusedCall() error {
	s := c.server
	keys := c.identifyAcquisitions()
	if key, isNameChange := c.identifyNameChange(); isNameChange {
		keys = append(keys, key)
	}
	if len(keys) > 0 && s.Router.ShardCount() == 0 {
		return errDelay
	}
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	for _, key := range keys {
		attempt := &namespace.CallAttempt{Host: key.host, Digest: key.digest, CallID: c.callID}
		_, err := namespace.RecordRefusal.Call(ctx, s.Shards, s.getRefusalShard(key.host), attempt)
		if err != nil {
			return errDelay
		}
		s.expectRepetition(key)
	}
	return nil
}

// takeRefusedCall returns the call ids of the refused attempts with key. Only one request gets them.
func (c *compound) takeRefusedCall(key refusedCallKey) (callIDs []uint64, err error) {
	s := c.server
	_, isExpected := s.refusedCalls.takeValue(key)
	if !isExpected {
		return nil, nil
	}
	attempt := &namespace.CallAttempt{Host: key.host, Digest: key.digest, CallID: c.callID}
	refused, err := namespace.RecordRepetition.Call(c.client.remote.NewCallContext(), s.Shards,
		s.getRefusalShard(key.host), attempt)
	if err != nil {
		return nil, err
	}
	return refused.CallIDs, nil
}

// findAppliedCall is step 3. It returns the inode that an earlier attempt of c has created, linked, moved or removed.
func (c *compound) findAppliedCall() (inode model.InodeID, hasApplied bool, err error) {
	if int64(clock.Now()) >= c.server.lastRefusalDeadline.Load() {
		return 0, false, nil
	}
	key, _ := c.identifyNameChange()
	callIDs, err := c.takeRefusedCall(key)
	if err != nil {
		return 0, false, err
	}
	for _, callID := range callIDs {
		applied, hasApplied := c.client.appliedCalls[callID]
		if hasApplied {
			repetitionCounter.Inc()
			return applied.Inode, true, nil
		}
	}
	return 0, false, nil
}

// findRepeatedCreation returns the entry at location if the earlier attempt of c has created it, and otherwise nil. If
// another host has replaced it since, the request counts as having come after that.
func (c *compound) findRepeatedCreation(location model.Location) (*model.Stat, error) {
	inode, hasApplied, err := c.findAppliedCall()
	if !hasApplied {
		return nil, err
	}
	entry, err := c.client.core.LookupName(location, remote.LookupOptions{})
	if err != nil || entry.Stat.Inode != inode {
		return nil, remote.IgnoreGone(err)
	}
	return &entry.Stat, nil
}
