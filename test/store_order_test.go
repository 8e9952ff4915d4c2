package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestUploadThatBeginsAfterAnExportIsNoRace(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window=1h"}})
	for _, name := range []string{"uploaded", "put"} {
		f.hosts[0].writeFile(name, "file")
		f.waitForObject(name, "file")
	}
	_, err := f.bucket.PutMultipart(t.Context(), "uploaded", []byte("object"), func() {})
	require.NoError(t, err)
	f.putObject("put", "object")
	f.waitForTree(tree{"uploaded": "object", "put": "object"})
	f.requireRetainedCopies(retainedCopies{"put": {"file"}})
}

func TestKeysAreNoMoreOpenThanAMarkerWhoseEventIsLate(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	f.hosts[0].runScript("mkdir -m 755 existing")
	f.runTool("sync", f.directory)
	f.waitForQueuedEvents(0)
	private := map[string]string{"file-owner": "0", "file-group": "0", "file-permissions": "0040711"}
	f.waitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	// The scan must not find the markers either.
	rules := []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.bucket.Prefix, KeySuffix: "/"}}
	f.setStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{LossRate: 1}})
	f.putObjectWithUserMetadata("new/", "", private)
	f.putObjectWithUserMetadata("existing/", "", private)
	f.setStoreFaults(control.Faults{Rules: rules})
	for _, key := range []string{"new/a/file", "new/file", "existing/file"} {
		f.importObject(key, "body")
	}
	require.Equal(t, "711\n711\n600\n600", f.hosts[0].runScript("stat -c %a new new/a new/file new/a/file"))
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	f.waitForOutput(f.hosts[0], "stat -c %a existing existing/file", "711\n600")
}
