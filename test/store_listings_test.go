package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestRootListsWhenItsMarkerHasManyVersions(t *testing.T) {
	skipOnExternalStore(t)
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--prefix=claims/", "--queue-url="}})
	f := &fixture{t: t, cluster: cluster, bucket: s3client.New(&cluster.Info, "claims/")}
	var writers errgroup.Group
	writers.SetLimit(32)
	for range 1100 {
		writers.Go(func() error {
			_, err := f.bucket.PutObject(t.Context(), "", nil)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	f.putObject("scan.pdf", "body")
	require.Equal(t, "scan.pdf", f.startProcess(0).runScript("ls"))
}

func TestEventBridgeKeyWithPlusCreatesOneName(t *testing.T) {
	f := startMinimalCluster(t)
	postEvent := f.startWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.keepDirectoryListed()
	f.waitForImportsFromEvents("")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	versionID := f.putObject("a+b.pdf", "body")
	f.setStoreFaults(control.Faults{})

	postEvent(fmt.Sprintf(`{"source":"aws.s3","detail-type":"Object Created","time":%q,"detail":{"bucket":{"name":%q},"object":{"key":%q,"size":4,"etag":%s,"version-id":%q}}}`,
		f.headObject("a+b.pdf").LastModified.Format("2006-01-02T15:04:05Z"), *f.bucket.Bucket, f.bucket.Prefix+"a+b.pdf", *f.headObject("a+b.pdf").ETag, versionID))
	require.Equal(t, "a+b.pdf\nother", f.hosts[0].runScript("ls"))
}
