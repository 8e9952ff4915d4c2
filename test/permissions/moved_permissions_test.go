package permissions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// startClusterWithUnreadPermissions imports "old/doc" and "old/private/", whose permissions are only in noncurrent
// versions.
func startClusterWithUnreadPermissions(t *testing.T) *e2e.Fixture {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("old/doc", "first", e2e.PrivateFileMetadata)
	f.PutObjectWithUserMetadata("old/private/", "", privateMarkerMetadata)
	for _, key := range []string{"doc", "private/", "private/doc", "public"} {
		f.PutObject("old/"+key, "")
	}
	f.WaitForQueuedEvents(0)
	f.RunTool("import", f.Directory+"/old")
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	return f
}

func requireUnreadPermissions(f *e2e.Fixture, directory string) {
	f.T.Helper()
	f.RequirePermissions(map[string]string{
		directory + "/doc": "1001:1001 600", directory + "/private": "1001:1001 700",
		directory + "/private/doc": "1001:1001 600", directory + "/public": "0:0 644",
	})
}

func TestMoveKeepsPermissionsThatNoHostHasRead(t *testing.T) {
	for name, afterMove := range map[string]func(*e2e.Fixture){
		"same cluster": func(*e2e.Fixture) {},
		"later PUT":    func(f *e2e.Fixture) { f.PutObject("new/doc", "later"); f.RunTool("sync", f.Directory) },
		"new cluster":  func(f *e2e.Fixture) { f.StartSuccessorCluster() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startClusterWithUnreadPermissions(t)
			f.Hosts[0].RunScript("mv old new")
			f.RunTool("sync", f.Directory)
			afterMove(f)
			requireUnreadPermissions(f, "new")
		})
	}
}

func TestPutBeforeTheCopyOfAMoveKeepsPermissionsThatNoHostHasRead(t *testing.T) {
	f := startClusterWithUnreadPermissions(t)
	release := f.HoldExports("new/")
	f.Hosts[0].RunScript("mv old new")
	f.PutObject("new/doc", "later")
	release()
	f.RunTool("sync", f.Directory)
	require.Equal(t, "1001 600\n1001 600", f.Hosts[0].RunScript("stat -c '%u %a' new/doc new/doc.conflict-*"))
}

func TestMovedObjectsTakeNoPermissionsFromThoseThatTheyReplace(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("home/", "", privateMarkerMetadata)
	for _, key := range []string{"", "doc", "year/", "year/doc"} {
		f.PutObject("home/next/"+key, "")
	}
	f.WaitForQueuedEvents(0)
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	f.Hosts[0].RunScript("umask 022; mkdir -p home/current/year; echo public > home/current/doc")
	f.RunTool("sync", f.Directory)
	release := f.HoldExports("home/current/")
	f.Hosts[0].RunScript("mv home/current home/former; mv home/next home/current")
	release()
	f.RunTool("sync", f.Directory)
	expected := map[string]string{
		"home/current": "1001:1001 700", "home/current/doc": "1001:1001 600", "home/current/year": "1001:1001 700",
	}
	f.RequirePermissions(expected)
	f.StartSuccessorCluster()
	f.RequirePermissions(expected)
}

func TestDrainStoresPermissionsThatNoHostHasRead(t *testing.T) {
	f := startClusterWithUnreadPermissions(t)
	f.RunTool("drain")
	f.DeleteNoncurrentVersions()
	f.StartSuccessorCluster()
	requireUnreadPermissions(f, "old")
}

// putTwiceDuringFeedFault writes "doc" with permissions and then without any, and calls importKey before the fault
// ends.
func putTwiceDuringFeedFault(t *testing.T, fault control.FeedFaults, importKey func(*e2e.Fixture)) *e2e.Fixture {
	f := e2e.StartSmallCluster(t)
	f.ImportObject("doc", "public")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: fault})
	f.PutObjectWithUserMetadata("doc", "first", e2e.PrivateFileMetadata)
	f.PutObject("doc", "second")
	importKey(f)
	f.SetStoreFaults(control.Faults{})
	return f
}

func importByOpen(f *e2e.Fixture) { f.WaitForOutput(f.Hosts[0], "cat 0<> doc", "second") }

func TestPutKeepsThePermissionsOfASkippedVersion(t *testing.T) {
	for name, variant := range map[string]struct {
		fault     control.FeedFaults
		importKey func(*e2e.Fixture)
	}{
		"events":      {control.FeedFaults{Stalled: true}, func(*e2e.Fixture) {}},
		"late events": {control.FeedFaults{Stalled: true}, importByOpen},
		"listing":     {control.FeedFaults{LossRate: 1}, func(f *e2e.Fixture) { f.RunTool("sync", f.Directory) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := putTwiceDuringFeedFault(t, variant.fault, variant.importKey)
			f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' doc", "1001:1001 600")
			f.WaitForTree(e2e.Tree{"doc": "second"})
			f.DeleteNoncurrentVersions()
			f.StartSuccessorCluster()
			f.RequirePermissions(map[string]string{"doc": "1001:1001 600"})
		})
	}
}

func TestLateEventOfAnOlderVersionRevertsNoChmod(t *testing.T) {
	for name, isImportedFirst := range map[string]bool{"after the import": true, "with the import": false} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			f.ImportObject("doc", "base")
			f.RunTool("sync", f.Directory)
			f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
			f.PutObjectWithUserMetadata("doc", "first", map[string]string{
				"file-owner": "1001", "file-group": "1001", "file-permissions": "0100644",
			})
			f.PutObjectWithUserMetadata("doc", "second", map[string]string{"notes": strings.Repeat("x", 1950)})
			importByOpen(f)
			f.Hosts[0].RunScript("chmod 600 doc")
			f.RunTool("sync", f.Directory)
			if f.PutObject("doc", "third"); isImportedFirst {
				f.RunTool("sync", f.Directory)
			}
			f.SetStoreFaults(control.Faults{})
			f.WaitForQueuedEvents(0)
			f.WaitForOutput(f.Hosts[0], "cat doc", "third")
			require.Equal(t, "600", f.Hosts[0].RunScript("stat -c %a doc"))
		})
	}
}

func TestLateEventRevertsNoChmodToTheSameMode(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo private > doc; chmod 600 doc")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObjectWithUserMetadata("doc", "first", map[string]string{"file-permissions": "0100644"})
	f.PutObject("doc", "second")
	importByOpen(f)
	f.Hosts[0].RunScript("chmod 600 doc")
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.RunTool("sync", f.Directory)
	f.RequirePermissions(map[string]string{"doc": "0:0 600"})
}

func TestSkippedVersionRevertsNoUnexportedPermissionChange(t *testing.T) {
	for name, variant := range map[string]struct{ key, createScript, changeScript, expected string }{
		"chmod":           {"doc", "echo base > doc; chmod 644 doc", "chmod 600 doc", "0:0 600"},
		"chmod to itself": {"doc", "echo base > doc; chmod 600 doc", "chmod 600 doc", "0:0 600"},
		"chmod from 755":  {"doc", "echo base > doc; chmod 755 doc", "chmod 600 doc", "0:0 600"},
		"chown":           {"doc", "echo base > doc; chmod 644 doc", "chown 1002 doc", "1002:0 755"},
		"replacement":     {"doc", "echo base > doc; chmod 644 doc", "umask 077; echo new > next; mv next doc", "0:0 600"},
		"directory":       {"doc/", "mkdir -m 755 doc", "chmod 700 doc", "0:0 700"},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.SkipUnlessRoot(t)
			f := e2e.StartMinimalCluster(t, "--export-delay=20s", "--scan-rate=1")
			f.Hosts[0].RunScript("mkdir $(seq 200)") // At that rate the scan does not get past these directories.
			f.Hosts[0].RunScript("mkdir last; cd last; " + variant.createScript)
			f.RunTool("sync", f.Directory+"/last")
			f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
			firstBody, secondBody := "", ""
			if variant.key == "doc" { // With equal ETags, the second PUT could count as a copy in place.
				firstBody, secondBody = "first", "second"
			}
			f.PutObjectWithUserMetadata("last/"+variant.key, firstBody, map[string]string{
				"file-owner": "0", "file-permissions": "0755",
			})
			f.Hosts[0].RunScript("cd last; " + variant.changeScript)
			f.PutObject("last/"+variant.key, secondBody)
			if variant.key == "doc" {
				f.WaitForOutput(f.Hosts[0], "cat 0<> last/doc", secondBody)
			}
			f.SetStoreFaults(control.Faults{})
			f.WaitForQueuedEvents(0)
			f.RunTool("sync", f.Directory+"/last")
			f.RequirePermissions(map[string]string{"last/doc": variant.expected})
		})
	}
}

func TestLateEventRestoresAGroupWritableMode(t *testing.T) {
	for name, createFile := range map[string]func(*e2e.Fixture){
		"imported file":     func(f *e2e.Fixture) { f.ImportObject("doc", "public") },
		"file of a program": func(f *e2e.Fixture) { f.Hosts[0].RunScript("echo public > doc; chmod 644 doc") },
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.StartSmallCluster(t)
			createFile(f)
			f.RunTool("sync", f.Directory)
			f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
			f.PutObjectWithUserMetadata("doc", "first", map[string]string{
				"file-owner": "1001", "file-group": "2000", "file-permissions": "0100660",
			})
			f.PutObject("doc", "second")
			importByOpen(f)
			f.PutObject("doc", "third")
			f.WaitForOutput(f.Hosts[0], "cat 0<> doc", "third")
			f.SetStoreFaults(control.Faults{})
			f.WaitForOutput(f.Hosts[0], "stat -c '%u:%g %a' doc", "1001:2000 660")
		})
	}
}

func TestDirectoryRenameBeforeALateEventKeepsPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 in")
	f.ImportObject("in/doc", "public")
	f.RunTool("sync", f.Directory)
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObjectWithUserMetadata("in/doc", "first", e2e.PrivateFileMetadata)
	f.PutObject("in/doc", "second")
	f.WaitForOutput(f.Hosts[0], "cat 0<> in/doc", "second")
	f.Hosts[0].RunScript("mv in done")
	f.SetStoreFaults(control.Faults{})
	f.WaitForQueuedEvents(0)
	f.RunTool("sync", f.Directory)
	f.RequirePermissions(map[string]string{"done/doc": "1001:1001 600"})
}

func TestFirstAccessToANewPrefixWithoutAFeedKeepsPermissions(t *testing.T) {
	for name, variant := range map[string]struct{ script, path string }{
		"lookup": {"cat claims/1/doc", "claims/1/doc"},
		"rename": {"mv claims moved", "moved/1/doc"},
	} {
		t.Run(name, func(t *testing.T) {
			e2e.SkipUnlessRoot(t)
			f := e2e.StartPrivateCluster(t, devcluster.Config{
				Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
			})
			f.RunTool("sync", f.Directory)
			f.PutObjectWithUserMetadata("claims/1/doc", "first", e2e.PrivateFileMetadata)
			f.PutObject("claims/1/doc", "second")
			f.WaitForOutput(f.Hosts[0], variant.script+" > /dev/null && echo done", "done")
			f.RequirePermissions(map[string]string{variant.path: "1001:1001 600"})
		})
	}
}

func TestSkippedVersionWithoutAnEventKeepsItsPermissions(t *testing.T) {
	f := putTwiceDuringFeedFault(t, control.FeedFaults{LossRate: 1}, importByOpen)
	f.RequirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestScanListsNoHistoryThatItsPageHas(t *testing.T) {
	const keyCount = 200
	f := e2e.StartMinimalCluster(t, "--queue-url=", "--scan-rate=1")
	f.Hosts[0].RunScript("mkdir in")
	f.RunTool("sync", f.Directory)
	for index := range keyCount {
		f.PutObject(fmt.Sprint("in/", index), "body")
	}
	countListings := f.StartRequestCounter("ListObjectVersions")
	f.RunTool("sync", f.Directory)
	require.Less(t, countListings(), keyCount/2)
}

func TestPurgeOfTheBaseAboveADeleteMarkerRevertsNoChmod(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	for _, script := range []string{
		"echo earlier > doc", "rm doc", "echo public > doc; chmod 666 doc", "chown 1001:1001 doc; chmod 600 doc",
	} {
		f.Hosts[0].RunScript(script)
		f.RunTool("sync", f.Directory)
	}
	base := f.HeadObject("doc").VersionId
	f.Cluster.Gateways[0].Kill()
	f.PutObject("doc", "private")
	_, err := f.Bucket.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{
		Bucket: f.Bucket.Bucket, Key: f.Bucket.GetFullKey("doc"), VersionId: base,
	})
	require.NoError(t, err)
	f.RestartFirstGateway()
	f.WaitForOutput(f.Hosts[0], "cat doc", "private")
	f.RequirePermissions(map[string]string{"doc": "1001:1001 600"})
}
