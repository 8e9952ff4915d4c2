package contract

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// One sync finds both changes, so one command imports them.
func TestTemporaryFileWhoseCopyIsImportedWithThePutLosesToIt(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	expected := e2e.Tree{}
	for index := range 4 {
		name := "doc" + strconv.Itoa(index)
		f.Hosts[0].MustWriteFile(name+".tmp", "file")
		expected[name], expected[name+".conflict"] = "object", "file"
	}
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for index := range 4 {
		f.SendCopyInPlace("doc" + strconv.Itoa(index) + ".tmp")
		f.PutObject("doc"+strconv.Itoa(index), "object")
	}
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{})
	f.Hosts[0].RunScript("for name in doc?; do mv $name.tmp $name; done")
	f.WaitForTree(expected)
}

func TestTemporaryFileThatWasCopiedInPlaceLosesToPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc.tmp", "file")
	f.RunTool("sync", f.Directory)
	f.ImportObject("doc", "object")
	f.CopyInPlace("doc.tmp")
	require.NoError(t, f.Hosts[0].Rename("doc.tmp", "doc"))
	f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": "file"})
}

func TestChangesOfFileThatWasCopiedInPlaceLeaveNoConflictCopy(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("doc", "file")
	f.RunTool("sync", f.Directory)
	f.CopyInPlace("doc")
	for _, script := range []string{
		"chmod 600 doc", "mv doc away", "mv away doc", "printf +edit >> doc", "mv doc away", "mv away doc",
	} {
		f.Hosts[0].RunScript(script)
		f.RunTool("sync", f.Directory)
	}
	f.WaitForTree(e2e.Tree{"doc": "file+edit"})
}

func TestPutDuringRenameOfImportedFileIsKept(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.ImportObject("incoming", "moved")
	renamed := make(chan error, 1)
	f.Cluster.Hosts[0].Pause()
	go func() { renamed <- f.Hosts[0].Rename("incoming", "doc") }()
	f.PutObject("doc", "object")
	f.RunTool("sync", f.Directory)
	f.Cluster.Hosts[0].Resume()
	require.NoError(t, <-renamed)
	f.WaitForTree(e2e.Tree{"doc": "moved", e2e.RetainedPrefix + "doc": "object"})
}

func TestRenameOfImportedFileReplacesEarlierPut(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, name := range []string{"older", "source1", "source2", "source3", "read", "seen"} {
		f.ImportObject(name, name)
	}
	require.NoError(t, f.Hosts[1].Rename("source1", "older"))
	f.Hosts[2].RequireContent("read", "read")
	require.NoError(t, f.Hosts[2].Rename("source2", "read"))
	time.Sleep(1500 * time.Millisecond) // A lookup of the last second can belong to the rename call.
	require.NoError(t, f.Hosts[0].Rename("source3", "seen"))
	f.WaitForTree(e2e.Tree{"older": "source1", "read": "source2", "seen": "source3"})
}

func TestUploadThatCompletesBeforeRenameInUnlistedDirectoryIsKept(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	root := (&e2e.Fixture{T: t}).StartProcessOnMount(f.Cluster.Info.Mounts[0].Path)
	_, err := f.Bucket.PutMultipart(t.Context(), "doc", []byte("object"), func() {
		time.Sleep(5 * time.Second) // The store dates the object by the start of its upload.
		root.MustWriteFile("doc.tmp", "file")
	})
	require.NoError(t, err)
	require.NoError(t, root.Rename("doc.tmp", f.Directory+"/doc"))
	require.Equal(t, "object file", root.RunScript("cd '"+f.Directory+"'; echo $(cat doc) $(cat doc.conflict-*)"))
}

func TestLinkThatIsMadeAgainDuringItsExportGetsTheNewContent(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].MustWriteFile("report", "first")
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("latest")
	f.Hosts[0].RunScript("ln report latest")
	f.WaitForHeldRequests(true)
	f.Hosts[0].RunScript("rm latest; printf second > report; ln report latest")
	release()
	f.WaitForTree(e2e.Tree{"report": "second", "latest": "second"})
}

func TestExportThatEndsAfterDirectoryRenameLeavesNewerPut(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	f.Hosts[0].RunScript("mkdir staging")
	f.ApplyToGateways(control.Rule{
		Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.Bucket.Prefix + "staging/doc",
	})
	f.Hosts[0].MustWriteFile("staging/doc", "file")
	f.WaitForHeldRequests(true)
	require.NoError(t, f.Hosts[0].Rename("staging", "final"))
	f.WaitForObject("final/doc", "file")
	object := e2e.GenerateContent(1, slowPutSize)
	putObjectWithMetadata(f, "final/doc", object)
	versionID := f.HeadObject("final/doc").VersionId
	f.WaitForOutput(f.Hosts[0], "stat -c %s final/doc", strconv.Itoa(slowPutSize))
	f.SetStoreFaults(control.Faults{})
	f.WaitForHeldRequests(false)
	f.RunTool("drain")
	require.Equal(t, versionID, f.HeadObject("final/doc").VersionId)
	requireMetadata(f, "final/doc")
	f.WaitForTree(e2e.Tree{"final/doc": object, e2e.RetainedPrefix + "final/doc": "file"})
}
