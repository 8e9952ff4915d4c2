package sync

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// formatEvent returns an S3 notification with eventName for the current version of key.
func formatEvent(f *e2e.Fixture, eventName, key string) string {
	head := f.HeadObject(key)
	return fmt.Sprintf(
		`{"Records":[{"eventTime":%q,"eventName":%q,"s3":{"bucket":{"name":%q},`+
			`"object":{"key":%q,"size":%d,"eTag":%s,"versionId":%q}}}]}`,
		head.LastModified.Format(time.RFC3339), eventName, *f.Bucket.Bucket, url.QueryEscape(f.Bucket.Prefix+key),
		*head.ContentLength, *head.ETag, *head.VersionId)
}

func TestMinIOEventOfATaggedOldVersionRestoresNoFile(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	postEvent := f.StartWebhook("--eager-import-rate=0", "--scan-rate=1")
	f.KeepDirectoryListed()
	f.WaitForImportsFromEvents("")
	// Without events the gateway has no record of the keys, as if they preceded the cluster.
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	var events []string
	for _, action := range []string{"PutTagging", "DeleteTagging", "PutLegalHold", "PutRetention"} {
		f.PutObject(action, "old")
		events = append(events, formatEvent(f, "s3:ObjectCreated:"+action, action))
		f.DeleteObject(action)
	}
	f.SetStoreFaults(control.Faults{})
	for _, event := range events {
		postEvent(event)
	}
	require.Equal(t, "other", f.Hosts[0].RunScript("ls"))
}

func TestLateEventOfAnImportedVersionRevertsNoPermissionChange(t *testing.T) {
	const laterVersionCount = 6 // more than the record of a key remembers
	for change, expected := range map[string]string{
		"chown 1002:1002": "1002:1002 644", "chmod 444": "1001:1001 444", "chmod 664": "1001:1001 664",
	} {
		t.Run(change, func(t *testing.T) {
			e2e.SkipUnlessRoot(t)
			f := e2e.StartMinimalCluster(t)
			postEvent := f.StartWebhook()
			f.PutObjectWithUserMetadata("doc", "first", map[string]string{
				"file-owner": "1001", "file-group": "1001", "file-permissions": "0100644",
			})
			lateEvent := formatEvent(f, "ObjectCreated:Put", "doc")
			f.WaitForOutput(f.Hosts[0], "cat doc", "first")
			f.ApplyToGateways(control.Rule{
				Action: control.Throttle, Operations: []string{"PutObject", "CopyObject"}, KeyPrefix: f.Bucket.Prefix,
			})
			f.Hosts[0].RunScript(change + " doc")
			for index := range laterVersionCount {
				f.ImportObject("doc", fmt.Sprint("later ", index))
			}
			f.SetStoreFaults(control.Faults{})
			f.RequirePermissions(map[string]string{"doc": expected})

			postEvent(lateEvent)
			f.RunTool("sync", f.Directory)
			f.RequirePermissions(map[string]string{"doc": expected})
		})
	}
}
