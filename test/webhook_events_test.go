package test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// startWebhook restarts the first gateway with a webhook and gatewayArguments. postEvent returns once it has handled event.
func (f *fixture) startWebhook(gatewayArguments ...string) (postEvent func(event string)) {
	const token = "0123456789abcdef"
	t, tokenPath := f.t, filepath.Join(f.t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	address, err := f.cluster.ReserveAddress("webhook")
	require.NoError(t, err)
	gateway := f.cluster.Gateways[0]
	gateway.Args = slices.Concat(gateway.Args, gatewayArguments, []string{"--webhook-listen", address, "--webhook-token-file", tokenPath})
	f.restartFirstGateway()
	return func(event string) {
		f.waitUntil(func() error {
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
	}
}

// formatEvent returns an S3 notification with eventName for the current version of key.
func (f *fixture) formatEvent(eventName, key string) string {
	head := f.headObject(key)
	return fmt.Sprintf(`{"Records":[{"eventTime":%q,"eventName":%q,"s3":{"bucket":{"name":%q},"object":{"key":%q,"size":%d,"eTag":%s,"versionId":%q}}}]}`,
		head.LastModified.Format(time.RFC3339), eventName, *f.bucket.Bucket, url.QueryEscape(f.bucket.Prefix+key), *head.ContentLength, *head.ETag, *head.VersionId)
}

// keepDirectoryListed lists the test's directory, and gives it the object "other" so that it never becomes empty.
func (f *fixture) keepDirectoryListed() {
	f.importObject("other", "body")
	f.waitForOutput(f.hosts[0], "ls", "other")
}

func TestMinIOEventOfATaggedOldVersionRestoresNoFile(t *testing.T) {
	f := startMinimalCluster(t)
	postEvent := f.startWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.keepDirectoryListed()
	f.waitForImportsFromEvents("")
	// Without events the gateway has no record of the keys, as if they preceded the cluster.
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	var events []string
	for _, action := range []string{"PutTagging", "DeleteTagging", "PutLegalHold", "PutRetention"} {
		f.putObject(action, "old")
		events = append(events, f.formatEvent("s3:ObjectCreated:"+action, action))
		f.deleteObject(action)
	}
	f.setStoreFaults(control.Faults{})
	for _, event := range events {
		postEvent(event)
	}
	require.Equal(t, "other", f.hosts[0].runScript("ls"))
}

func TestLateEventOfAnImportedVersionRevertsNoPermissionChange(t *testing.T) {
	const laterVersionCount = 6 // more than the record of a key remembers
	for change, expected := range map[string]string{"chown 1002:1002": "1002:1002 644", "chmod 444": "1001:1001 444", "chmod 664": "1001:1001 664"} {
		t.Run(change, func(t *testing.T) {
			skipUnlessRoot(t)
			f := startMinimalCluster(t)
			postEvent := f.startWebhook()
			f.putObjectWithUserMetadata("doc", "first", map[string]string{"file-owner": "1001", "file-group": "1001", "file-permissions": "0100644"})
			lateEvent := f.formatEvent("ObjectCreated:Put", "doc")
			f.waitForOutput(f.hosts[0], "cat doc", "first")
			f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"PutObject", "CopyObject"}, KeyPrefix: f.bucket.Prefix})
			f.hosts[0].runScript(change + " doc")
			for index := range laterVersionCount {
				f.importObject("doc", fmt.Sprint("later ", index))
			}
			f.setStoreFaults(control.Faults{})
			f.requirePermissions(map[string]string{"doc": expected})

			postEvent(lateEvent)
			f.runTool("sync", f.directory)
			f.requirePermissions(map[string]string{"doc": expected})
		})
	}
}
