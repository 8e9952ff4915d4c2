package test

import (
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// runWithoutVersioning calls write while versioning is suspended, so its writes get the version id null.
func (f *fixture) runWithoutVersioning(write func()) {
	f.t.Helper()
	setVersioning := func(status types.BucketVersioningStatus) {
		_, err := f.bucket.SDK.PutBucketVersioning(f.t.Context(), &s3.PutBucketVersioningInput{
			Bucket: f.bucket.Bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
		})
		require.NoError(f.t, err)
	}
	setVersioning(types.BucketVersioningStatusSuspended)
	defer setVersioning(types.BucketVersioningStatusEnabled)
	write()
}

func TestWritesOverTheNullVersionAreImported(t *testing.T) {
	f, _ := startProxiedCluster(t)
	f.runWithoutVersioning(func() {
		for _, key := range []string{"replaced", "saved", "deleted"} {
			f.putObject(key, "old")
		}
		f.putObjectWithUserMetadata("directory/", "", map[string]string{"file-permissions": "0040755"})
	})
	f.waitForTree(tree{"replaced": "old", "saved": "old", "deleted": "old", "directory/": ""})
	f.waitForQueuedEvents(0)
	f.runWithoutVersioning(func() {
		f.putObject("replaced", "new")
		f.putObject("saved", "new")
		f.deleteObject("deleted")
		f.putObjectWithUserMetadata("directory/", "", map[string]string{"file-permissions": "0040700"})
	})
	f.waitForTree(tree{"replaced": "new", "saved": "new", "directory/": ""})
	f.waitForOutput(f.hosts[0], "stat -c %a directory", "700")
	f.hosts[0].writeFile("saved", "file")
	f.waitForTree(tree{"replaced": "new", "saved": "file", "directory/": ""})
}

func TestCopyFromAnOverwrittenNullVersionMixesNoBytes(t *testing.T) {
	const size = 20 << 20
	f, _ := startProxiedCluster(t)
	replacement := strings.Repeat("B", size)
	f.runWithoutVersioning(func() {
		f.putObject("large", strings.Repeat("A", size))
		f.putObject("small", "old")
	})
	f.waitForOutput(f.hosts[0], "ls", "large\nsmall")
	file := f.hosts[0].openFile("large", os.O_WRONLY)
	require.NoError(t, file.WriteRange(size, []byte("edit")))
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"CopyObject", "CreateMultipartUpload"}})
	f.hosts[0].runScript("mv large large-moved; mv small small-moved")
	require.NoError(t, file.Close())
	f.runWithoutVersioning(func() {
		f.putObject("large", replacement)
		f.putObject("small", "new")
	})
	f.setStoreFaults(control.Faults{})
	f.waitForTree(tree{"large": replacement, "large-moved.conflict": strings.Repeat("\x00", size) + "edit", "small": "new", "small-moved.conflict": ""})
}

func TestListingFindsWritesOverTheNullVersion(t *testing.T) {
	f, _ := startProxiedCluster(t, "--queue-url=")
	for _, state := range []struct{ body, mode string }{{"old", "755"}, {"newer", "700"}} {
		f.runWithoutVersioning(func() {
			f.putObject("doc", state.body)
			f.putObjectWithUserMetadata("directory/", "", map[string]string{"file-permissions": "0040" + state.mode})
		})
		f.runTool("sync", f.directory)
		f.waitForOutput(f.hosts[0], "stat -c %a directory", state.mode)
		f.hosts[0].requireContent("doc", state.body)
	}
}
