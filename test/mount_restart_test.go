package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRestartedMountFencesTheHoldersOfEarlierLocks(t *testing.T) {
	skipUnlessRoot(t)
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	holder, creator, bystander, mount := f.startProcess(0), f.startProcess(0), f.hosts[0], f.cluster.Hosts[0]
	document := filepath.Join(holder.directory, "doc") // The working directories stay on the first mount.
	bystander.writeFile(document, "base")
	bystander.openFile(document, os.O_RDWR)
	lock, name := holder.openFile("lock", os.O_RDWR|os.O_CREATE), creator.openFile("name", exclusiveCreateFlags)
	require.NoError(t, lock.Lock(exclusiveFlock))
	script := f.startSuspendedScript(`flock --close script.lock bash -c 'suspend; printf stale > ` + document + `'`)
	for _, endMount := range []func(){mount.Kill, mount.Stop} {
		endMount()
		require.NoError(t, mount.Restart(t.Context()))
		require.ErrorIs(t, holder.WriteFile(document, []byte("stale")), syscall.EIO)
		require.ErrorIs(t, creator.Unlink(document), syscall.EIO)
		bystander.writeFile(document, "bystander")
	}
	require.ErrorContains(t, script.finishScript(), "Input/output error")
	bystander.requireContent(document, "bystander")
	_, _ = lock.Close(), name.Close() // The first mount cannot answer.
	holder.writeFile(document, "closed")
	require.NoError(t, creator.Unlink(document))
}
