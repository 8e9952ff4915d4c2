package nfs

import (
	"cmp"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A host can reach a gateway whose lease of it another gateway has adopted: it has come back, or the claim of a gateway
// that it had given up has applied late. The host has lost nothing then, so it must not see that core's errors. It is
// told that its session is gone, and this gateway takes it over again.

// hasLease asks the cluster. It is false for a silent host, and for one that has been at another gateway meanwhile.
func (c *client) hasLease() bool {
	lease := c.remote.GetLease()
	_, err := remote.Call(c.remote.NewCallContext(), c.remote, mountrpc.RenewLease, lease.Name())
	return !status.Is(err, status.Fenced)
}

// refuseSupersededSession replaces the results of c, which begin at offset start of the reply.
func (c *compound) refuseSupersededSession(start int) nfsv4.Nfsstat4 {
	c.server.mutex.Lock()
	c.server.removeClient(c.client, keptLease)
	c.server.mutex.Unlock()
	c.conn.hasUnknownSession.Store(true)
	result := c.convertError(cmp.Or[error](c.recordRefusedCall(), statusError(nfsv4.NFS4ERR_BADSESSION)))
	c.reply.Bytes, c.operationIndex = c.reply.Bytes[:start], 1
	c.reply.AppendUint32(uint32(nfsv4.OP_SEQUENCE), uint32(result))
	return result
}

func (c *client) isSuperseded() bool { return c.remote != nil && c.remote.IsSuperseded() }

// isForeignCreation reports whether another gateway has given the host sequence for its CREATE_SESSION. Each starts
// from a random number. NFS4ERR_SEQ_MISORDERED would make Linux discard its state. It requires c.creationMutex.
func (c *client) isForeignCreation(sequence uint32) bool {
	const maxDistance = 16
	return sequence-c.creationSequence+maxDistance > 2*maxDistance
}
