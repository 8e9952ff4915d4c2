package fuse

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The first open stores the content in the page cache, while the others can have locked its first page for a READ.
func TestConcurrentStartsOfOneUncachedScriptReturn(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	watchdog := time.AfterFunc(2*e2e.ConditionTimeout, func() { // No signal ends the callers of a deadlocked mount.
		_ = syscall.Unmount(f.Cluster.Hosts[0].MountPath, syscall.MNT_FORCE)
	})
	defer watchdog.Stop()
	_, err := f.TryPython(`
for index in range(150):
    name = f"job{index}.sh"
    write_file(remote + name, b"#!/bin/sh\nexit 0\n" + b"#" * 60000)
    os.chmod(remote + name, 0o755)
    join_processes([start_process(os.execv, local + name, [name]) for _ in range(8)])`)
	require.NoError(t, err)
}
