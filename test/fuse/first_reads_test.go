package fuse

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The first open stores the content in the page cache, while the others can have locked its first page for a READ.
func TestConcurrentStartsOfOneUncachedScriptReturn(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	watchdog := time.AfterFunc(e2e.ConditionTimeout*2, func() { // No signal ends the callers of a deadlocked mount.
		_ = syscall.Unmount(f.Cluster.Hosts[0].MountPath, syscall.MNT_FORCE)
	})
	defer watchdog.Stop()
	f.Hosts[1].RunScript(`for index in {0..59}; do printf '#!/bin/sh\nexit 0\n%60000s' > job$index; done; chmod +x job*`)
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Latency: 20 * time.Millisecond}) // The other opens arrive during the fetch.
	_, err := f.TryPython(`
for index in range(60):
    join_processes([start_process(os.execv, f"{local}job{index}", ["job"]) for _ in range(8)])`)
	require.NoError(t, err)
}
