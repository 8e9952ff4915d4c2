package locks

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The host renews its lease through the other gateways, so only the lock's own deadline tells it of the loss.
func TestReadUnderLockThatItsShardExpiredFails(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1})
	holder, path := f.AddHostWithShortTimeout(), f.CreateLedDirectories()[0]+"/doc"
	f.Hosts[0].MustWriteFile(path, "old")
	expired, successor := holder.OpenFile(path, os.O_RDWR), f.Hosts[0].OpenFile(path, os.O_RDWR)
	f.WaitUntil(func() error { return expired.Lock(e2e.ExclusiveFlock) })

	require.NoError(t, f.Cluster.Hosts[1].SetBlockedPeers(t.Context(), f.Cluster.Gateways[:1], f.Cluster.Gateways[:1]))
	f.WaitUntil(func() error { return successor.Lock(e2e.NonBlockingFlock) })
	require.NoError(t, errors.Join(successor.WriteAll([]byte("new")), successor.Close()))
	content, err := expired.ReadToEnd(0)
	require.ErrorIs(t, err, syscall.EIO, "the read returned %q", content)
}
