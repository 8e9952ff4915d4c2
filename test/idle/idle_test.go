// Package idle tests handles that stay unused for longer than the gateways keep their temporary records.
// They sleep for minutes, so they have a package of their own, in which they wait for no other test.
package idle

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestIdleHandleNeverTakesSecondLockOnRenamedFile(t *testing.T) {
	t.Parallel()
	const active, holder, paused = 0, 1, 2
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 3, GatewayArgs: []string{"--shards=12", "--lease=1m"},
	})
	require.NotEqual(t, model.RootDirectory.Home(), model.GetPrefixShard("other/", 12))
	getPath := func(host int, name string) string { return filepath.Join(cluster.Info.Mounts[host].Path, name) }
	openFile := func(host int, name string) *os.File {
		file, err := os.Open(getPath(host, name))
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	tryLock := func(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

	require.NoError(t, os.Mkdir(getPath(holder, "other"), 0o755))
	files := map[string]*os.File{}
	for _, name := range []string{"renamed", "renamed-and-unlinked", "unlinked"} {
		require.NoError(t, os.WriteFile(getPath(holder, name), []byte("data"), 0o644))
		files[name] = openFile(active, name)
	}
	pausedFile := openFile(paused, "renamed")
	cluster.Hosts[paused].Pause()
	defer cluster.Hosts[paused].Resume()
	for _, name := range []string{"renamed", "renamed-and-unlinked"} {
		require.NoError(t, os.Rename(getPath(holder, name), getPath(holder, "other/"+name)))
		require.NoError(t, tryLock(openFile(holder, "other/"+name)))
	}
	require.NoError(t, os.Remove(getPath(holder, "other/renamed-and-unlinked")))
	require.NoError(t, os.Remove(getPath(holder, "unlinked")))

	time.Sleep((2*protocol.PinsPerGeneration + 1) * chunkref.PinInterval) // Any use of a handle would refresh it.
	cluster.Hosts[paused].Resume()
	require.ErrorIs(t, tryLock(files["renamed"]), syscall.EWOULDBLOCK)
	require.ErrorIs(t, tryLock(files["renamed-and-unlinked"]), syscall.EWOULDBLOCK)
	require.NoError(t, tryLock(files["unlinked"]))
	require.ErrorIs(t, tryLock(pausedFile), syscall.EIO)
}
