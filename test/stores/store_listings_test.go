package stores

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestRootListsWhenItsMarkerHasManyVersions(t *testing.T) {
	e2e.SkipOnExternalStore(t)
	e2e.RunInParallel(t)
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--prefix=claims/", "--queue-url="},
	})
	f := &e2e.Fixture{T: t, Cluster: cluster, Bucket: s3client.New(&cluster.Info, "claims/")}
	var writers errgroup.Group
	writers.SetLimit(32)
	for range 1100 {
		writers.Go(func() error {
			_, err := f.Bucket.PutObject(t.Context(), "", nil)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.PutObject("scan.pdf", "body")
	require.Equal(t, "scan.pdf", f.StartProcess(0).RunScript("ls"))
}

func TestEventBridgeKeyWithPlusCreatesOneName(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	postEvent := f.StartWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.KeepDirectoryListed()
	f.WaitForImportsFromEvents("")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	versionID := f.PutObject("a+b.pdf", "body")
	f.SetStoreFaults(control.Faults{})

	postEvent(
		fmt.Sprintf(`{"source":"aws.s3","detail-type":"Object `+
			`Created","time":%q,"detail":{"bucket":{"name":%q},"object":{"key":%q,"size":4,"etag":%s,"version-id":%q}}}`,
			f.HeadObject("a+b.pdf").LastModified.Format("2006-01-02T15:04:05Z"), *f.Bucket.Bucket, f.Bucket.Prefix+
				"a+b.pdf", *f.HeadObject("a+b.pdf").ETag, versionID))
	require.Equal(t, "a+b.pdf\nother", f.Hosts[0].RunScript("ls"))
}
