package mountserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

// The close of an NFS host can return with that commit, and the holder of the page would then open the previous
// content.
func TestCommitOfAnNFSHostOutlastsThePagesOfItsFile(t *testing.T) {
	f := newFixture(t)
	f.epoch = mustCall(f, mountrpc.AcquireLease,
		&protocol.AcquireLeaseRequest{Shard: 1, Claim: &protocol.HostClaim{}}).Epoch
	location := model.Location{Directory: f.createFile().Directory, Name: "report"}
	request := &protocol.SaveRequest{
		File: model.FileRef{Location: location, Inode: f.createEntry(location, model.KindFile)},
	}
	request.ID = f.newID()
	request.Base = mustCall(f, mountrpc.Save, request).Snapshot.Stat.Revision
	expiry := time.Now().Add(statemachine.MaxReadLease)
	require.NotZero(t, f.leasePage(location.Directory).Lease)
	request.ID, request.DraftID, request.Stage = f.newID(), 1, true
	request.Size, request.Writes = 3, model.Extents{{Length: 3, Data: []byte("new")}}
	mustCall(f, mountrpc.Save, request)
	require.Positive(t, time.Since(expiry), "the commit returned during the lease")
}
