package sync

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestImportBacklogOfOneDirectoryDelaysNoOther(t *testing.T) {
	const backlogCount, otherCount = 6000, 10
	// Each event then needs a HEAD, as that of an overwrite does.
	arguments := []string{"--eager-import-rate=1000000"}
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	f.Hosts[0].RunScript("mkdir busy other")
	f.ImportObject("busy/first", "scan")
	f.ImportObject("other/first", "scan")
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "busy/scan",
	})
	err := bench.RunParallel(t.Context(), "uploading", 32, backlogCount, func(_, index int) error {
		_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("busy/scan", index), []byte("scan"))
		return err
	})
	require.NoError(t, err)
	for index := range otherCount {
		f.ImportObject(fmt.Sprint("other/", index), "other")
	}
	require.NotContains(t, f.Cluster.Gateways[0].ReadLogTail(1000), "stale=true")
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() error {
		entries, err := f.Hosts[0].ReadDirectory("busy")
		if err == nil && len(entries) != backlogCount+1 {
			err = fmt.Errorf("the directory has %d entries, expected %d", len(entries), backlogCount+1)
		}
		return err
	})
}
