package idle

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestIdleDescriptorsFollowAnotherHostsRename(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 2, GatewayArgs: []string{"--lease=1m"},
	})
	getPath := func(host int, name string) string { return filepath.Join(cluster.Info.Mounts[host].Path, name) }
	require.NoError(t, os.WriteFile(getPath(1, "file"), []byte("data"), 0o644))
	require.NoError(t, unix.Setxattr(getPath(1, "file"), "user.kind", []byte("scan"), 0))
	for _, name := range []string{"other", "changed", "described"} {
		require.NoError(t, os.Mkdir(getPath(1, name), 0o755))
	}
	descriptors := map[string]int{}
	for _, name := range []string{"file", "changed", "described"} {
		descriptor, err := unix.Open(getPath(0, name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		descriptors[name] = descriptor
		require.NoError(t, os.Rename(getPath(1, name), getPath(1, "other/"+name)))
	}

	time.Sleep((2*protocol.PinsPerGeneration + 1) * chunkref.PinInterval)
	_, err := unix.Fgetxattr(descriptors["file"], "user.kind", make([]byte, 4))
	require.NoError(t, err)
	content, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", descriptors["file"]))
	require.NoError(t, err)
	require.Equal(t, "data", string(content))
	require.NoError(t, unix.Fchmod(descriptors["changed"], 0o700))
	var attributes unix.Stat_t
	require.NoError(t, unix.Fstat(descriptors["described"], &attributes))
	require.EqualValues(t, 1, attributes.Nlink)
}
