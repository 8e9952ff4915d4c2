package test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The host renews its lease through the other gateways, so only the lock's own deadline tells it of the loss.
func TestReadUnderLockThatItsShardExpiredFails(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1})
	holder, path := f.addHostWithShortTimeout(), f.createLedDirectories()[0]+"/doc"
	f.hosts[0].writeFile(path, "old")
	expired, successor := holder.openFile(path, os.O_RDWR), f.hosts[0].openFile(path, os.O_RDWR)
	f.waitUntil(func() error { return expired.Lock(exclusiveFlock) })

	require.NoError(t, f.cluster.Hosts[1].SetBlockedPeers(t.Context(), f.cluster.Gateways[:1], f.cluster.Gateways[:1]))
	f.waitUntil(func() error { return successor.Lock(nonBlockingFlock) })
	require.NoError(t, errors.Join(successor.WriteAll([]byte("new")), successor.Close()))
	content, err := expired.ReadToEnd(0)
	require.ErrorIs(t, err, syscall.EIO, "the read returned %q", content)
}
