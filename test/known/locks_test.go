package known

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestKnownFlockOutlastsItsLastClose(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("lock", "base")
	lock, host := f.Hosts[0].OpenFile("lock", os.O_RDONLY), f.Cluster.Hosts[0]
	require.NoError(t,
		errors.Join(lock.Lock(e2e.ExclusiveFlock), host.SetBlockedPeers(t.Context(), f.Cluster.Gateways, nil)))
	var violation error
	if lock.Close() == nil {
		if violation = f.Hosts[1].OpenFile("lock", os.O_RDONLY).Lock(e2e.NonBlockingFlock); violation != nil {
			require.ErrorIs(t, violation, syscall.EWOULDBLOCK)
		}
	}
	require.NoError(t, host.SetBlockedPeers(t.Context(), nil, nil))
	devclustertest.ExpectViolation(t, "K7", violation)
}
