package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/check"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// addHostWithShortTimeout returns a process whose calls fail after 2 s instead of blocking. On a
// loaded machine any of them can time out, so tests retry those that must succeed.
func (f *fixture) addHostWithShortTimeout() *process {
	var host *devcluster.Process
	f.waitUntil(func() (err error) {
		host, err = f.cluster.AddHost(f.t.Context(), "--timeout=2s")
		return err
	})
	return f.startProcessOnMount(host.MountPath)
}

func TestGatewaysWithoutBucketRefuseSavesLocksAndStaleReads(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: longLease})
	host := f.addHostWithShortTimeout()
	f.importObject("changed", "old")
	f.importObject("saved", "old")
	var file *fileagent.File
	f.waitUntil(func() (err error) {
		file, err = host.Open("saved", os.O_RDWR)
		return err
	})
	require.NoError(t, file.WriteAll([]byte("new")))

	f.applyToGateways(control.Rule{Action: control.Blackhole})
	f.putObject("changed", "new")
	changeTime := time.Now()
	f.waitUntil(func() error {
		age := time.Since(changeTime)
		data, err := host.ReadFile("changed")
		if errors.Is(err, syscall.EIO) && age > 15*time.Second {
			return nil
		}
		require.Less(t, age, check.ConvergenceLimit, "the mount returned %q, %v", data, err)
		return fmt.Errorf("the mount still returns %q", data)
	})
	require.ErrorIs(t, file.Lock(nonBlockingFlock), syscall.EIO)
	require.ErrorIs(t, file.Sync(), syscall.EIO)

	f.setStoreFaults(control.Faults{})
	f.waitUntil(file.Sync)
	f.waitForTree(tree{"changed": "new", "saved": "new"})
}

func TestHostOnMinoritySideNeitherReadsNorSaves(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, GatewayArgs: longLease})
	isolatedHost := f.addHostWithShortTimeout()
	files := f.putClaimTree("claims", 120) // The isolated gateway leads the shards of some of the 12 directories.
	paths := make([]string, 12)
	for index := range paths {
		paths[index] = fmt.Sprintf("claims/claim-%d/document-%d", index, 10*index)
		f.waitUntil(func() error {
			_, err := isolatedHost.ReadFile(paths[index])
			return err
		})
	}
	majority := []*devcluster.Process{f.cluster.Gateways[1], f.cluster.Gateways[2], f.cluster.Hosts[0]}
	setBlockedPeers := func(peers []*devcluster.Process) {
		require.NoError(t, f.cluster.Gateways[0].SetBlockedPeers(t.Context(), peers, peers))
		require.NoError(t, f.cluster.Hosts[len(f.cluster.Hosts)-1].SetBlockedPeers(t.Context(), peers, peers))
	}

	setBlockedPeers(majority)
	for _, path := range paths {
		files[path] = "majority"
		f.hosts[0].writeFile(path, files[path])
		_, err := isolatedHost.ReadFile(path)
		require.ErrorIs(t, err, syscall.EIO, path)
	}
	require.ErrorIs(t, isolatedHost.WriteFile(paths[0], []byte("minority")), syscall.EIO)

	setBlockedPeers(nil)
	f.hosts = append(f.hosts, isolatedHost)
	f.waitForTree(files)
}
