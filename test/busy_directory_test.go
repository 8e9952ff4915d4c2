package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestImportBacklogOfOneDirectoryDelaysNoOther(t *testing.T) {
	const backlogCount, otherCount = 6000, 10
	// Each event then needs a HEAD, as that of an overwrite does.
	arguments := []string{"--eager-import-rate=1000000"}
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: arguments})
	f.hosts[0].runScript("mkdir busy other")
	f.importObject("busy/first", "scan")
	f.importObject("other/first", "scan")
	f.applyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "busy/scan",
	})
	err := bench.RunParallel(t.Context(), "uploading", 32, backlogCount, func(_, index int) error {
		_, err := f.bucket.PutObject(t.Context(), fmt.Sprint("busy/scan", index), []byte("scan"))
		return err
	})
	require.NoError(t, err)
	for index := range otherCount {
		f.importObject(fmt.Sprint("other/", index), "other")
	}
	require.NotContains(t, f.cluster.Gateways[0].ReadLogTail(1000), "stale=true")
	f.setStoreFaults(control.Faults{})
	f.waitUntil(func() error {
		entries, err := f.hosts[0].ReadDirectory("busy")
		if err == nil && len(entries) != backlogCount+1 {
			err = fmt.Errorf("the directory has %d entries, expected %d", len(entries), backlogCount+1)
		}
		return err
	})
}
