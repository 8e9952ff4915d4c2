package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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
	const token = "0123456789abcdef"
	tokenPath := filepath.Join(t.TempDir(), "token")
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	address, err := f.cluster.ReserveAddress("webhook")
	require.NoError(t, err)
	gateway := f.cluster.Gateways[0]
	gateway.Args = append(gateway.Args, "--trust-events", "--webhook-listen", address, "--webhook-token-file", tokenPath)
	f.restartFirstGateway()
	f.hosts[0].runScript("ls")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	versionID := f.putObject("a+b.pdf", "body")
	f.setStoreFaults(control.Faults{})

	f.waitUntil(func() error {
		event := fmt.Sprintf(`{"source":"aws.s3","detail-type":"Object Created","time":%q,"detail":{"bucket":{"name":%q},"object":{"key":%q,"size":4,"etag":%s,"version-id":%q}}}`,
			f.headObject("a+b.pdf").LastModified.Format("2006-01-02T15:04:05Z"), *f.bucket.Bucket, f.bucket.Prefix+"a+b.pdf", *f.headObject("a+b.pdf").ETag, versionID)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, strings.NewReader(event))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("the webhook answered %s", response.Status)
		}
		return nil
	})
	require.Equal(t, "a+b.pdf", f.hosts[0].runScript("ls"))
}
