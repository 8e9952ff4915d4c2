package programs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestSaveThatTimedOutCanBeRepeatedAndFencesNothing(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Config{
		Hosts: 1, Gateways: 1, Stores: 1, GatewayArgs: []string{"--lease=5m"},
	})
	s := scenario{T: t, cluster: cluster, directories: []string{cluster.Hosts[0].MountPath}}
	s.writeFile(s.getPath(0, "log"), "first,")

	// On a loaded machine any step can exceed the short timeout, so each is repeated.
	host, err := cluster.AddHost(t.Context(), "--timeout=2s")
	require.Eventually(t, func() bool { return err == nil || host.Restart(t.Context()) == nil }, timeout, pollInterval)
	var file *os.File
	require.Eventually(t, func() bool {
		file, err = os.OpenFile(filepath.Join(host.MountPath, "log"), os.O_WRONLY|os.O_APPEND, 0)
		return err == nil
	}, timeout, pollInterval)
	defer file.Close()

	cluster.Gateways[0].Kill()
	_, err = file.WriteString("second")
	require.NoError(t, err)
	require.ErrorIs(t, file.Sync(), unix.EIO)
	require.NoError(t, cluster.Gateways[0].Restart(t.Context()))
	require.Eventually(t, func() bool { return file.Sync() == nil }, timeout, pollInterval)
	require.Equal(t, "first,second", s.readFile(s.getPath(0, "log")))
}
