package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// fillDisk writes the file name in the data directory of the first gateway until its tmpfs is full.
func fillDisk(f *e2e.Fixture, name string) {
	require.ErrorIs(f.T,
		os.WriteFile(filepath.Join(f.Cluster.Gateways[0].DataDirectory, name), make([]byte, 128<<20), 0o600), unix.ENOSPC)
}

// restartOnFullDisk returns a cluster whose one gateway has started on a full tmpfs.
func restartOnFullDisk(t *testing.T) *e2e.Fixture {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a tmpfs")
	}
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].MustWriteFile("document", "saved")
	f.WaitForObject("document", "saved")
	gateway, original := f.Cluster.Gateways[0], os.DirFS(f.Cluster.Gateways[0].DataDirectory+".original")
	gateway.Stop()
	require.NoError(t, os.Rename(gateway.DataDirectory, gateway.DataDirectory+".original"))
	require.NoError(t, os.Mkdir(gateway.DataDirectory, 0o700))
	require.NoError(t, unix.Mount("tmpfs", gateway.DataDirectory, "tmpfs", 0, "size=128m"))
	t.Cleanup(func() {
		gateway.Kill()
		require.NoError(t, unix.Unmount(gateway.DataDirectory, unix.MNT_DETACH))
	})
	require.NoError(t, os.CopyFS(gateway.DataDirectory, original))
	fillDisk(f, "filler")
	require.NoError(t, gateway.Restart(t.Context()))
	return f
}

// Each further filler stands for the growth of the gateway's own log.
func TestGatewayStartsRepeatedlyOnFullDisk(t *testing.T) {
	f := restartOnFullDisk(t)
	for index := range 6 {
		f.WaitForClusterProblem("is full")
		f.Cluster.Gateways[0].Kill()
		fillDisk(f, fmt.Sprint("filler-", index))
		require.NoError(t, f.Cluster.Gateways[0].Restart(t.Context()))
	}
	f.WaitForTree(e2e.Tree{"document": "saved"})
}

func TestGatewayStartsOnFullDisk(t *testing.T) {
	f := restartOnFullDisk(t)
	gateway := f.Cluster.Gateways[0]
	f.WaitForTree(e2e.Tree{"document": "saved"})
	f.WaitForClusterProblem("is full")
	require.NoError(t, os.Remove(filepath.Join(gateway.DataDirectory, "filler")))
	f.WaitUntil(func() error {
		ballast, err := os.Stat(filepath.Join(gateway.DataDirectory, "ballast"))
		if err == nil && ballast.Size() != 4<<20 {
			return fmt.Errorf("the ballast file has %d bytes, expected 4 MiB", ballast.Size())
		}
		return err
	})
}
