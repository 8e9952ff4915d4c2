// Package guards checks what a gateway does with requests that a correct mount never sends.
package guards

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func startCluster(t *testing.T) *devcluster.Cluster {
	t.Parallel()
	return devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=1h", "--shards=4"},
	})
}

// host speaks the mount protocol directly.
type host struct {
	t        *testing.T
	router   *membership.Router
	epoch    model.LeaseEpoch
	sequence uint64
}

func newHost(t *testing.T, c *devcluster.Cluster, identity pki.Identity) *host {
	identity.Role = pki.RoleHost
	bundle, err := c.Authority.IssueBundle(identity, time.Hour)
	require.NoError(t, err)
	credentials, err := pki.NewCredentials(bundle)
	require.NoError(t, err)
	h := &host{t: t, router: membership.NewRouter(c.Info.GetGatewayAddresses(), credentials, nil)}
	t.Cleanup(h.router.Close)
	h.epoch = mustCall(h, mountrpc.AcquireLease, &protocol.AcquireLeaseRequest{Shard: 1}).Epoch
	return h
}

// callGateway routes by shard 1 whatever the request names, because the one gateway leads every shard.
func callGateway[Request, Response any](
	h *host, timeout time.Duration, method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := context.WithTimeout(h.t.Context(), timeout)
	defer cancel()
	return membership.CallShard(ctx, h.router, 1, method, request)
}

func mustCall[Request, Response any](h *host, method rpc.Method[Request, Response], request *Request) *Response {
	h.t.Helper()
	response, err := callGateway(h, time.Minute, method, request)
	require.NoError(h.t, err)
	return response
}

func assertRefused[Request, Response any](
	h *host, expected status.Code, method rpc.Method[Request, Response], request *Request,
) {
	h.t.Helper()
	_, err := callGateway(h, time.Minute, method, request)
	assert.Equal(h.t, expected, status.GetCode(err), "%s %+v: %v", method.Name, request, err)
}

func (h *host) nextID() model.RequestID {
	h.sequence++
	return model.RequestID{Epoch: h.epoch, Slot: uint16(h.sequence % model.SlotCount), Sequence: h.sequence}
}

func (h *host) newCreate(directory model.InodeID, name string, kind model.Kind) *protocol.CreateRequest {
	return &protocol.CreateRequest{
		ID: h.nextID(), Location: model.Location{Directory: directory, Name: name}, Kind: kind,
		Attributes: model.Attributes{Mode: 0o755},
	}
}

func (h *host) createEntry(directory model.InodeID, name string, kind model.Kind) model.FileRef {
	reply := mustCall(h, mountrpc.Create, h.newCreate(directory, name, kind))
	return model.FileRef{Location: reply.Location, Inode: reply.Snapshot.Stat.Inode}
}

func (h *host) newSave(file model.FileRef, extents ...model.Extent) *protocol.SaveRequest {
	return &protocol.SaveRequest{ID: h.nextID(), File: file, Size: 100, Writes: extents}
}

func (h *host) newLock(file model.FileRef, mode model.LockMode) *protocol.LockRequest {
	return &protocol.LockRequest{ID: h.nextID(), File: file, Lock: model.Lock{Mode: mode, End: model.LockEnd}}
}

// createTree creates the directory name with one saved file in it.
func (h *host) createTree(name string) (directory, file model.FileRef) {
	directory = h.createEntry(model.RootDirectory, name, model.KindDirectory)
	file = h.createEntry(directory.Inode, "file", model.KindFile)
	mustCall(h, mountrpc.Save, h.newSave(file, model.Extent{Length: 4, Data: []byte("data")}))
	return directory, file
}
