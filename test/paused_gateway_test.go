package test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestGatewayThatResumesDuringBucketOutageAcceptsNoSave(t *testing.T) {
	const maxBucketSilence = 5 * time.Second
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	host := f.addHostWithShortTimeout()
	var file *fileagent.File
	f.waitUntil(func() (err error) {
		file, err = host.Open("doc", os.O_WRONLY|os.O_CREATE)
		return err
	})
	require.NoError(t, file.WriteAll([]byte("file")))
	f.cluster.Gateways[0].Pause()
	f.applyToGateways(control.Rule{Action: control.Hold})
	time.Sleep(maxBucketSilence)
	f.cluster.Gateways[0].Resume()
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	f.setStoreFaults(control.Faults{})
	f.waitUntil(file.Sync)
	f.waitForTree(tree{"doc": "file"})
}

func TestTemporaryFileReplacesEarlierPutAfterItsLeaderChanged(t *testing.T) {
	const orderMargin, pauseDuration = time.Second, 3 * time.Second
	f := startPrivateCluster(t, devcluster.Config{Hosts: 2, Stores: 1, GatewayArgs: longLease})
	f.hosts[1].runScript("mkdir doc{0..3}.d") // Some are on another shard than the targets.
	expected := tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		f.importObject(name, "object")
		expected[name] = "file"
	}
	time.Sleep(orderMargin)
	f.hosts[1].runScript("for name in doc{0..3}; do printf file > $name.d/tmp; done")
	for _, gateway := range f.cluster.Gateways {
		gateway.Pause()
		time.Sleep(pauseDuration)
		gateway.Resume()
	}
	f.hosts[1].runScript("for name in doc{0..3}; do mv $name.d/tmp $name; rmdir $name.d; done")
	f.waitForTree(expected)
}
