package permissions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

var publicMarkerMetadata = map[string]string{"file-permissions": "0040755"}

func TestNewClusterKeepsUnreadObjectsOfAWidenedDirectoryPrivate(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("data/", "", privateMarkerMetadata)
	f.PutObject("data/doc", "secret")
	f.PutObject("data/nested/doc", "secret")
	waitForLaterStoreTime(f, "data/nested/doc")
	f.StartProcess(0).RunScript("chmod 755 data")
	f.PutObject("data/new", "public")
	waitForMarkerMode(f, "data/", "755")
	waitForLaterStoreTime(f, "data/new") // Otherwise the order of that upload and the next chmod is unknown.
	f.DeleteNoncurrentVersions()
	f.StartSuccessorCluster()
	f.Hosts[0].RunScript("chmod 775 data") // The next marker passes the list on to a third cluster.
	waitForMarkerMode(f, "data/", "775")
	require.Contains(t, f.HeadObject("data/").Metadata["duplexfs-former-permissions"], "1001:1001:700:")
	f.RequirePermissions(map[string]string{
		"data/doc": "1001:1001 600", "data/nested": "1001:1001 700", "data/nested/doc": "1001:1001 600",
		"data/new": "1001:1001 644",
	})
}

func TestNewClusterKeepsUnreadObjectsOfAWidenedRootPrivate(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("chmod 700 ..")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{LossRate: 1}})
	input := &s3.PutObjectInput{Bucket: f.Bucket.Bucket, Key: new("unread/doc"), Body: strings.NewReader("secret")}
	_, err := f.Bucket.SDK.PutObject(t.Context(), input)
	require.NoError(t, err)
	f.PutObject("clock", "")
	waitForLaterStoreTime(f, "clock")
	f.Hosts[0].RunScript("chmod 755 ..")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"..": "0:0 755", "../unread": "0:0 700", "../unread/doc": "0:0 600"})
}

func TestClusterThatIsLostAfterAWiderMarkerPutKeepsItsFilesPrivate(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 data")
	f.ImportObject("data/doc", "secret")
	f.RunTool("sync", f.Directory)
	waitForLaterStoreTime(f, "data/doc")
	f.Cluster.Gateways[0].Kill()
	f.PutObjectWithUserMetadata("data/", "", publicMarkerMetadata)
	f.PutObject("data/new", "public")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"data": "0:0 755", "data/doc": "0:0 600", "data/new": "0:0 644"})
}

func TestMarkersOfAClientStillHandOverAndRestrictUnreadObjects(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObject("corrected/doc", "")
	f.PutObjectWithUserMetadata("restricted/", "", publicMarkerMetadata)
	f.PutObject("restricted/doc", "")
	waitForLaterStoreTime(f, "restricted/doc")
	f.PutObjectWithUserMetadata("corrected/", "", map[string]string{"file-permissions": "0040700", "file-owner": "7"})
	f.PutObjectWithUserMetadata("corrected/", "", privateMarkerMetadata)
	f.PutObjectWithUserMetadata("restricted/", "", map[string]string{"file-permissions": "0040700"})
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	f.RequirePermissions(map[string]string{"corrected/doc": "1001:1001 600", "restricted/doc": "0:0 600"})
}

func TestLateEventInheritsThePermissionsOfTheTimeOfItsPut(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 data; ls data")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("data/doc", "first")
	f.PutObject("data/doc", "secret")
	waitForLaterStoreTime(f, "data/doc")
	f.Hosts[0].RunScript("chmod 755 data")
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.RequirePermissions(map[string]string{"data/doc": "0:0 600"})
}

func TestEventOfAnErasedVersionMakesItsSuccessorPrivate(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.KeepDirectoryListed()
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObjectWithUserMetadata("doc", "first", map[string]string{"file-permissions": "0100600"})
	erased := *f.HeadObject("doc").VersionId
	f.PutObject("doc", "second")
	f.DeleteVersionPermanently("doc", erased)
	f.PutObject("kept", "first")
	f.PutObject("kept", "second")
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.RequirePermissions(map[string]string{"doc": "0:0 600", "kept": "0:0 644"})
}

// startStuckMove moves the public directory source, with a public file, into a private one. The file stays at its key.
func startStuckMove(f *e2e.Fixture, t *testing.T, source string) {
	f.Hosts[0].RunScript(fmt.Sprintf("umask 022; mkdir -m 700 vault; mkdir %[1]s; echo secret > %[1]s/doc", source))
	f.RunTool("sync", f.Directory+"/vault")
	f.RunTool("sync", f.Directory+"/"+source)
	denyWrites(f, t, "vault/moved/doc")
	f.Hosts[0].RunScript("mv " + source + " vault/moved")
}

func readRootMode(f *e2e.Fixture) string {
	root, err := f.Bucket.SDK.HeadObject(f.T.Context(),
		&s3.HeadObjectInput{Bucket: f.Bucket.Bucket, Key: new(".duplexfs/root")})
	require.NoError(f.T, err)
	return root.Metadata["file-permissions"]
}

func TestWiderRootWaitsForNoMoveThatItCannotExpose(t *testing.T) {
	for name, mode := range map[string]string{"private": "700", "unmarked": "700", "public": "755"} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.Hosts[0].RunScript("chmod 700 ..; mkdir -m 755 other; mkdir -m " + mode + " old; echo body > old/doc")
			f.RunTool("sync", f.Directory)
			if name == "unmarked" {
				f.DeleteObject("old/")
				f.RunTool("sync", f.Directory)
			}
			denyWrites(f, t, "other/new/doc")
			f.Hosts[0].RunScript("mv old other/new; chmod 755 ..")
			f.WaitUntil(func() error { return e2e.CompareContent("0100755", []byte(readRootMode(f))) })
			f.SetStoreFaults(control.Faults{})
		})
	}
}

func TestWiderRootWaitsForTheMovesOutOfIt(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("chmod 700 ..")
	startStuckMove(f, t, "leaving")
	f.Hosts[0].RunScript("chmod 755 ..")
	require.Equal(t, "0100700", readRootMode(f))
	f.SetStoreFaults(control.Faults{})
	f.WaitUntil(func() error { return e2e.CompareContent("0100755", []byte(readRootMode(f))) })
}

func TestWiderLargeDirectoryExposesNoKeyThatIsMovingOutOfIt(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("data/", "", map[string]string{"file-permissions": "0040700"})
	for index := range 1001 {
		f.PutObject(fmt.Sprint("data/archive/", index), "")
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	startStuckMove(f, t, "data/leaving")
	f.Hosts[0].RunScript("chmod 755 data")
	waitForMarkerMode(f, "data/", "755")
	f.StartSuccessorCluster()
	f.RequirePermissions(map[string]string{"data": "0:0 700"})
	f.SetStoreFaults(control.Faults{})
}
