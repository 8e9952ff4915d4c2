package contract

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestGatewaysWithoutBucketRefuseSavesLocksAndStaleReads(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	host := f.AddHostWithShortTimeout()
	f.ImportObject("changed", "old")
	f.ImportObject("saved", "old")
	var file *fileagent.File
	f.WaitUntil(func() (err error) {
		file, err = host.Open("saved", os.O_RDWR)
		return err
	})
	require.NoError(t, file.WriteAll([]byte("new")))

	f.ApplyToGateways(control.Rule{Action: control.Blackhole})
	f.PutObject("changed", "new")
	changeTime := time.Now()
	f.WaitUntil(func() error {
		age := time.Since(changeTime)
		data, err := host.ReadFile("changed")
		if errors.Is(err, syscall.EIO) && age > 15*time.Second {
			return nil
		}
		require.Less(t, age, check.ConvergenceLimit, "the mount returned %q, %v", data, err)
		return fmt.Errorf("the mount still returns %q", data)
	})
	require.ErrorIs(t, file.Lock(e2e.NonBlockingFlock), syscall.EIO)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"changed": "new", "saved": "new"})
}

func TestHostOnMinoritySideNeitherReadsNorSaves(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: e2e.LongLease})
	isolatedHost := f.AddHostWithShortTimeout()
	files := putClaimTree(f, "claims", 120) // The isolated gateway leads the shards of some of the 12 directories.
	paths := make([]string, 12)
	for index := range paths {
		paths[index] = fmt.Sprintf("claims/claim-%d/document-%d", index, 10*index)
		f.WaitUntil(func() error {
			_, err := isolatedHost.ReadFile(paths[index])
			return err
		})
	}
	majority := []*devcluster.Process{f.Cluster.Gateways[1], f.Cluster.Gateways[2], f.Cluster.Hosts[0]}
	setBlockedPeers := func(peers []*devcluster.Process) {
		require.NoError(t, f.Cluster.Gateways[0].SetBlockedPeers(t.Context(), peers, peers))
		require.NoError(t, f.Cluster.Hosts[len(f.Cluster.Hosts)-1].SetBlockedPeers(t.Context(), peers, peers))
	}

	setBlockedPeers(majority)
	for _, path := range paths {
		files[path] = "majority"
		f.Hosts[0].MustWriteFile(path, files[path])
		_, err := isolatedHost.ReadFile(path)
		require.ErrorIs(t, err, syscall.EIO, path)
	}
	require.ErrorIs(t, isolatedHost.WriteFile(paths[0], []byte("minority")), syscall.EIO)

	setBlockedPeers(nil)
	f.Hosts = append(f.Hosts, isolatedHost)
	f.WaitForTree(files)
}
