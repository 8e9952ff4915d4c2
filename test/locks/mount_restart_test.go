package locks

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRestartedMountFencesTheHoldersOfEarlierLocks(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	holder, creator, bystander, mount := f.StartProcess(0), f.StartProcess(0), f.Hosts[0], f.Cluster.Hosts[0]
	document := filepath.Join(holder.Directory, "doc") // The working directories stay on the first mount.
	bystander.MustWriteFile(document, "base")
	bystander.OpenFile(document, os.O_RDWR)
	lock, name := holder.OpenFile("lock", os.O_RDWR|os.O_CREATE), creator.OpenFile("name", e2e.ExclusiveCreateFlags)
	require.NoError(t, lock.Lock(e2e.ExclusiveFlock))
	script := f.StartSuspendedScript(`flock --close script.lock bash -c 'suspend; printf stale > ` + document + `'`)
	for _, endMount := range []func(){mount.Kill, mount.Stop} {
		endMount()
		require.NoError(t, mount.Restart(t.Context()))
		require.ErrorIs(t, holder.WriteFile(document, []byte("stale")), syscall.EIO)
		require.ErrorIs(t, creator.Unlink(document), syscall.EIO)
		bystander.MustWriteFile(document, "bystander")
	}
	require.ErrorContains(t, script.FinishScript(), "Input/output error")
	bystander.RequireContent(document, "bystander")
	_, _ = lock.Close(), name.Close() // The first mount cannot answer.
	holder.MustWriteFile(document, "closed")
	require.NoError(t, creator.Unlink(document))
}
