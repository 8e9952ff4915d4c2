package sync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestUploadThatBeginsAfterAnExportIsNoRace(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window=1h"},
	})
	for _, name := range []string{"uploaded", "put"} {
		f.Hosts[0].MustWriteFile(name, "file")
		f.WaitForObject(name, "file")
	}
	_, err := f.Bucket.PutMultipart(t.Context(), "uploaded", []byte("object"), func() {})
	require.NoError(t, err)
	f.PutObject("put", "object")
	f.WaitForTree(e2e.Tree{"uploaded": "object", "put": "object"})
	f.RequireRetainedCopies(e2e.RetainedCopies{"put": {"file"}})
}

func TestKeysAreNoMoreOpenThanAMarkerWhoseEventIsLate(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir -m 755 existing")
	f.RunTool("sync", f.Directory)
	f.WaitForQueuedEvents(0)
	private := map[string]string{"file-owner": "0", "file-group": "0", "file-permissions": "0040711"}
	f.WaitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	// The scan must not find the markers either.
	rules := []control.Rule{
		{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.Bucket.Prefix, KeySuffix: "/"},
	}
	f.SetStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{LossRate: 1}})
	f.PutObjectWithUserMetadata("new/", "", private)
	f.PutObjectWithUserMetadata("existing/", "", private)
	f.SetStoreFaults(control.Faults{Rules: rules})
	for _, key := range []string{"new/a/file", "new/file", "existing/file"} {
		f.ImportObject(key, "body")
	}
	require.Equal(t, "711\n711\n600\n600", f.Hosts[0].RunScript("stat -c %a new new/a new/file new/a/file"))
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	f.WaitForOutput(f.Hosts[0], "stat -c %a existing existing/file", "711\n600")
}
