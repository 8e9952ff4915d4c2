package nfs

import (
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// A host reclaims neither what it has given up nor what it has yet to be granted. So an interrupted OPEN leaves the
// remains of a close, and an interrupted LOCK those of an unlock, although they must publish nothing. The host
// retransmits both in its old session before it reclaims, and the gateway records them as it does changes of names.

// makeOpenKey identifies the OPENs of name. The handle of the root or of a pruned directory does not have the inode of
// the file's directory, so the key has none.
func makeOpenKey(hostName, name string) refusedCallKey {
	return refusedCallKey{xxhash.Sum64String(hostName), xxhash.Sum64String("open/" + name)}
}

// makeLockKey identifies the first LOCK of inode by the owner with ownerID.
func makeLockKey(hostName string, inode model.InodeID, ownerID uint64) refusedCallKey {
	return refusedCallKey{xxhash.Sum64String(hostName), xxhash.Sum64(fmt.Appendf(nil, "lock/%d/%d", inode, ownerID))}
}

// identifyAcquisitions returns a key for each first LOCK of an owner in c, and for each OPEN that can create.
func (c *compound) identifyAcquisitions() (keys []refusedCallKey) {
	input := oncrpc.Decoder{Bytes: c.operations[:min(len(c.operations), maxArgumentBytes)]}
	var current fileHandle
	for range min(c.operationCount, maxOperationCount) {
		operation, _, err := nfsv4.ReadNfsArgop4(&input)
		if err != nil {
			break
		}
		switch typed := operation.(type) {
		case *nfsv4.NfsArgop4_OP_PUTFH:
			encoded := typed.Opputfh.Object
			current, _ = decodeFields(encoded[:max(len(encoded)-checksumBytes, 0)], c.server.Router.ShardCount())
		case *nfsv4.NfsArgop4_OP_LOCK:
			if locker, isNew := typed.Oplock.Locker.(*nfsv4.Locker4_TRUE); isNew && !typed.Oplock.Reclaim {
				ownerID := makeOwnerID(string(locker.OpenOwner.LockOwner.Owner))
				keys = append(keys, makeLockKey(c.formatHostName(), current.inode, ownerID))
			}
		case *nfsv4.NfsArgop4_OP_OPEN:
			if name, canCreate := listChangedNames(operation); canCreate {
				keys = append(keys, makeOpenKey(c.formatHostName(), name))
			}
		}
	}
	return keys
}

// finishInterruption precedes a call with key. A later takeover must not find the record of its earlier attempt.
func (c *compound) finishInterruption(key refusedCallKey) {
	if int64(clock.Now()) < c.server.lastRefusalDeadline.Load() {
		_, _ = c.takeRefusedCall(key) // After an error the record expires by itself.
	}
}

// isLeftByOpen reports whether remains has nothing but a create or the truncation of O_TRUNC.
func isLeftByOpen(remains session.Remains) bool {
	return remains.Draft == nil || remains.Draft.Request.IsRewrite && remains.Draft.Request.Size == 0
}

// keepCreation leaves remains, the create of an interrupted OPEN, to the repetition of that.
func (c *client) keepCreation(remains session.Remains) {
	c.interruptedCreations.Store(remains.Creation.File.Inode, remains)
}

// resumeCreation returns the file that an interrupted attempt of c has created as inode, or nil.
func (c *openCall) resumeCreation(inode model.InodeID) (*session.File, error) {
	if !c.mode.hasWrite() && c.creation == nil && !c.isReclaim {
		return nil, nil
	}
	remains, isKept := c.client.interruptedCreations.LoadAndDelete(inode)
	if !isKept {
		return nil, nil
	}
	restored, err := c.client.core.RestoreFile(c.user.getCaller(), remains.(session.Remains), c.makeOpenOptions())
	if err != nil {
		c.client.interruptedCreations.Store(inode, remains)
	}
	return restored, err
}
