package test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// One sync finds both changes, so one command imports them.
func TestTemporaryFileWhoseCopyIsImportedWithThePutLosesToIt(t *testing.T) {
	f := startMinimalCluster(t)
	expected := tree{}
	for index := range 4 {
		name := "doc" + strconv.Itoa(index)
		f.hosts[0].writeFile(name+".tmp", "file")
		expected[name], expected[name+".conflict"] = "object", "file"
	}
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	for index := range 4 {
		f.sendCopyInPlace("doc" + strconv.Itoa(index) + ".tmp")
		f.putObject("doc"+strconv.Itoa(index), "object")
	}
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{})
	f.hosts[0].runScript("for name in doc?; do mv $name.tmp $name; done")
	f.waitForTree(expected)
}

func TestTemporaryFileThatWasCopiedInPlaceLosesToPut(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc.tmp", "file")
	f.runTool("sync", f.directory)
	f.importObject("doc", "object")
	f.copyInPlace("doc.tmp")
	require.NoError(t, f.hosts[0].Rename("doc.tmp", "doc"))
	f.waitForTree(tree{"doc": "object", "doc.conflict": "file"})
}

func TestChangesOfFileThatWasCopiedInPlaceLeaveNoConflictCopy(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("doc", "file")
	f.runTool("sync", f.directory)
	f.copyInPlace("doc")
	for _, script := range []string{"chmod 600 doc", "mv doc away", "mv away doc", "printf +edit >> doc", "mv doc away", "mv away doc"} {
		f.hosts[0].runScript(script)
		f.runTool("sync", f.directory)
	}
	f.waitForTree(tree{"doc": "file+edit"})
}

func TestPutDuringRenameOfImportedFileIsKept(t *testing.T) {
	f := startMinimalCluster(t)
	f.importObject("incoming", "moved")
	renamed := make(chan error, 1)
	f.cluster.Hosts[0].Pause()
	go func() { renamed <- f.hosts[0].Rename("incoming", "doc") }()
	f.putObject("doc", "object")
	f.runTool("sync", f.directory)
	f.cluster.Hosts[0].Resume()
	require.NoError(t, <-renamed)
	f.waitForTree(tree{"doc": "moved", retainedPrefix + "doc": "object"})
}

func TestRenameOfImportedFileReplacesEarlierPut(t *testing.T) {
	f := useSharedCluster(t)
	for _, name := range []string{"older", "source1", "source2", "source3", "read", "seen"} {
		f.importObject(name, name)
	}
	require.NoError(t, f.hosts[1].Rename("source1", "older"))
	f.hosts[2].requireContent("read", "read")
	require.NoError(t, f.hosts[2].Rename("source2", "read"))
	time.Sleep(1500 * time.Millisecond) // A lookup of the last second can belong to the rename call.
	require.NoError(t, f.hosts[0].Rename("source3", "seen"))
	f.waitForTree(tree{"older": "source1", "read": "source2", "seen": "source3"})
}

func TestUploadThatCompletesBeforeRenameInUnlistedDirectoryIsKept(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	root := (&fixture{t: t}).startProcessOnMount(f.cluster.Info.Mounts[0].Path)
	_, err := f.bucket.PutMultipart(t.Context(), "doc", []byte("object"), func() {
		time.Sleep(5 * time.Second) // The store dates the object by the start of its upload.
		root.writeFile("doc.tmp", "file")
	})
	require.NoError(t, err)
	require.NoError(t, root.Rename("doc.tmp", f.directory+"/doc"))
	require.Equal(t, "object file", root.runScript("cd '"+f.directory+"'; echo $(cat doc) $(cat doc.conflict-*)"))
}

func TestLinkThatIsMadeAgainDuringItsExportGetsTheNewContent(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].writeFile("report", "first")
	f.runTool("sync", f.directory)
	release := f.holdExports("latest")
	f.hosts[0].runScript("ln report latest")
	f.waitForHeldRequests(true)
	f.hosts[0].runScript("rm latest; printf second > report; ln report latest")
	release()
	f.waitForTree(tree{"report": "second", "latest": "second"})
}

func TestExportThatEndsAfterDirectoryRenameLeavesNewerPut(t *testing.T) {
	f := startMinimalCluster(t)
	f.hosts[0].runScript("mkdir staging")
	f.applyToGateways(control.Rule{Action: control.Hold, Operations: []string{"PutObject"}, KeyPrefix: f.bucket.Prefix + "staging/doc"})
	f.hosts[0].writeFile("staging/doc", "file")
	f.waitForHeldRequests(true)
	require.NoError(t, f.hosts[0].Rename("staging", "final"))
	f.waitForObject("final/doc", "file")
	object := generateContent(1, slowPutSize)
	f.putObjectWithMetadata("final/doc", object)
	versionID := f.headObject("final/doc").VersionId
	f.waitForOutput(f.hosts[0], "stat -c %s final/doc", strconv.Itoa(slowPutSize))
	f.setStoreFaults(control.Faults{})
	f.waitForHeldRequests(false)
	f.runTool("drain")
	require.Equal(t, versionID, f.headObject("final/doc").VersionId)
	f.requireMetadata("final/doc")
	f.waitForTree(tree{"final/doc": object, retainedPrefix + "final/doc": "file"})
}
