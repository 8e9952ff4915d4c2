package stores

import (
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// runWithoutVersioning calls write while versioning is suspended, so its writes get the version id null.
func runWithoutVersioning(f *e2e.Fixture, write func()) {
	f.T.Helper()
	setVersioning := func(status types.BucketVersioningStatus) {
		_, err := f.Bucket.SDK.PutBucketVersioning(f.T.Context(), &s3.PutBucketVersioningInput{
			Bucket: f.Bucket.Bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
		})
		require.NoError(f.T, err)
	}
	setVersioning(types.BucketVersioningStatusSuspended)
	defer setVersioning(types.BucketVersioningStatusEnabled)
	write()
}

func TestWritesOverTheNullVersionAreImported(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t)
	runWithoutVersioning(f, func() {
		for _, key := range []string{"replaced", "saved", "deleted"} {
			f.PutObject(key, "old")
		}
		f.PutObjectWithUserMetadata("directory/", "", map[string]string{"file-permissions": "0040755"})
	})
	f.WaitForTree(e2e.Tree{"replaced": "old", "saved": "old", "deleted": "old", "directory/": ""})
	f.WaitForQueuedEvents(0)
	runWithoutVersioning(f, func() {
		f.PutObject("replaced", "new")
		f.PutObject("saved", "new")
		f.DeleteObject("deleted")
		f.PutObjectWithUserMetadata("directory/", "", map[string]string{"file-permissions": "0040700"})
	})
	f.WaitForTree(e2e.Tree{"replaced": "new", "saved": "new", "directory/": ""})
	f.WaitForOutput(f.Hosts[0], "stat -c %a directory", "700")
	f.Hosts[0].MustWriteFile("saved", "file")
	f.WaitForTree(e2e.Tree{"replaced": "new", "saved": "file", "directory/": ""})
}

func TestCopyFromAnOverwrittenNullVersionMixesNoBytes(t *testing.T) {
	const size = 20 << 20
	f, _ := e2e.StartProxiedCluster(t)
	replacement := strings.Repeat("B", size)
	runWithoutVersioning(f, func() {
		f.PutObject("large", strings.Repeat("A", size))
		f.PutObject("small", "old")
	})
	f.WaitForOutput(f.Hosts[0], "ls", "large\nsmall")
	file := f.Hosts[0].OpenFile("large", os.O_WRONLY)
	require.NoError(t, file.WriteRange(size, []byte("edit")))
	f.ApplyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"CopyObject", "CreateMultipartUpload"}})
	f.Hosts[0].RunScript("mv large large-moved; mv small small-moved")
	require.NoError(t, file.Close())
	runWithoutVersioning(f, func() {
		f.PutObject("large", replacement)
		f.PutObject("small", "new")
	})
	f.SetStoreFaults(control.Faults{})
	f.WaitForTree(e2e.Tree{
		"large": replacement, "large-moved.conflict": strings.Repeat("\x00", size) + "edit", "small": "new",
		"small-moved.conflict": "",
	})
}

func TestListingFindsWritesOverTheNullVersion(t *testing.T) {
	f, _ := e2e.StartProxiedCluster(t, "--queue-url=")
	for _, state := range []struct{ body, mode string }{{"old", "755"}, {"newer", "700"}} {
		runWithoutVersioning(f, func() {
			f.PutObject("doc", state.body)
			f.PutObjectWithUserMetadata("directory/", "", map[string]string{"file-permissions": "0040" + state.mode})
		})
		f.RunTool("sync", f.Directory)
		f.WaitForOutput(f.Hosts[0], "stat -c %a directory", state.mode)
		f.Hosts[0].RequireContent("doc", state.body)
	}
}
