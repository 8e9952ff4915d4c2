package contract

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestGatewayThatResumesDuringBucketOutageAcceptsNoSave(t *testing.T) {
	const maxBucketSilence = 5 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	host := f.AddHostWithShortTimeout()
	var file *fileagent.File
	f.WaitUntil(func() (err error) {
		file, err = host.Open("doc", os.O_WRONLY|os.O_CREATE)
		return err
	})
	require.NoError(t, file.WriteAll([]byte("file")))
	f.Cluster.Gateways[0].Pause()
	f.ApplyToGateways(control.Rule{Action: control.Hold})
	time.Sleep(maxBucketSilence)
	f.Cluster.Gateways[0].Resume()
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(file.Sync)
	f.WaitForTree(e2e.Tree{"doc": "file"})
}

func TestTemporaryFileReplacesEarlierPutAfterItsLeaderChanged(t *testing.T) {
	const orderMargin, pauseDuration = time.Second, 3 * time.Second
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 2, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[1].RunScript("mkdir doc{0..3}.d") // Some are on another shard than the targets.
	expected := e2e.Tree{}
	for index := range 4 {
		name := fmt.Sprint("doc", index)
		f.ImportObject(name, "object")
		expected[name] = "file"
	}
	time.Sleep(orderMargin)
	f.Hosts[1].RunScript("for name in doc{0..3}; do printf file > $name.d/tmp; done")
	for _, gateway := range f.Cluster.Gateways {
		gateway.Pause()
		time.Sleep(pauseDuration)
		gateway.Resume()
	}
	f.Hosts[1].RunScript("for name in doc{0..3}; do mv $name.d/tmp $name; rmdir $name.d; done")
	f.WaitForTree(expected)
}
