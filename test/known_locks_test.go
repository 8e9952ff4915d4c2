package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownFlockOutlastsItsLastClose(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].writeFile("lock", "base")
	lock, host := f.hosts[0].openFile("lock", os.O_RDONLY), f.cluster.Hosts[0]
	require.NoError(t, errors.Join(lock.Lock(exclusiveFlock), host.SetBlockedPeers(t.Context(), f.cluster.Gateways, nil)))
	var violation error
	if lock.Close() == nil {
		if violation = f.hosts[1].openFile("lock", os.O_RDONLY).Lock(nonBlockingFlock); violation != nil {
			require.ErrorIs(t, violation, syscall.EWOULDBLOCK)
		}
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	devclustertest.ExpectViolation(t, "K7", violation)
}

// The split depends on the order of concurrent requests, so this test only logs.
func TestKnownBugVectoredAppendOfUntraceableWriterIsSplit(t *testing.T) {
	f := startClusterWithoutTracing(t)
	devclustertest.LogViolation(t, "mount/01", f.checkConcurrentAppends([]int{0, 0}, 12000, 100, `
def append_record(descriptor, letter): return os.writev(descriptor, [letter * 20] * 600)`))
}
