package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestGatewayStartsOnFullDisk(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a tmpfs")
	}
	const diskBytes = 128 << 20
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].writeFile("document", "saved")
	f.waitForObject("document", "saved")
	gateway, original := f.cluster.Gateways[0], os.DirFS(f.cluster.Gateways[0].DataDirectory+".original")
	gateway.Stop()
	require.NoError(t, os.Rename(gateway.DataDirectory, gateway.DataDirectory+".original"))
	require.NoError(t, os.Mkdir(gateway.DataDirectory, 0o700))
	require.NoError(t, unix.Mount("tmpfs", gateway.DataDirectory, "tmpfs", 0, "size=128m"))
	defer func() { require.NoError(t, unix.Unmount(gateway.DataDirectory, unix.MNT_DETACH)) }()
	defer gateway.Kill()
	require.NoError(t, os.CopyFS(gateway.DataDirectory, original))
	require.ErrorIs(t, os.WriteFile(filepath.Join(gateway.DataDirectory, "filler"), make([]byte, diskBytes), 0o600), unix.ENOSPC)

	require.NoError(t, gateway.Restart(t.Context()))
	f.waitForTree(tree{"document": "saved"})
	f.waitForClusterProblem("is full")
	require.NoError(t, os.Remove(filepath.Join(gateway.DataDirectory, "filler")))
	f.waitUntil(func() error {
		_, err := os.Stat(filepath.Join(gateway.DataDirectory, "ballast"))
		return err
	})
}
