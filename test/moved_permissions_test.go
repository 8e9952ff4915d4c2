package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var privateFileMetadata = map[string]string{"file-owner": "1001", "file-group": "1001", "file-permissions": "0100600"}

// startClusterWithUnreadPermissions imports "old/doc" and "old/private/", whose permissions are only in noncurrent versions.
func startClusterWithUnreadPermissions(t *testing.T) *fixture {
	f := startClusterWithUnlistedDirectory(t)
	f.putObjectWithUserMetadata("old/doc", "first", privateFileMetadata)
	f.putObjectWithUserMetadata("old/private/", "", privateMarkerMetadata)
	for _, key := range []string{"doc", "private/", "private/doc", "public"} {
		f.putObject("old/"+key, "")
	}
	f.waitForQueuedEvents(0)
	f.runTool("import", f.directory+"/old")
	f.hosts = []*process{f.startProcess(0)}
	return f
}

func (f *fixture) requireUnreadPermissions(directory string) {
	f.t.Helper()
	f.requirePermissions(map[string]string{
		directory + "/doc": "1001:1001 600", directory + "/private": "1001:1001 700", directory + "/private/doc": "1001:1001 600", directory + "/public": "0:0 644",
	})
}

func (f *fixture) deleteNoncurrentVersions() {
	versions, err := f.bucket.SDK.ListObjectVersions(f.t.Context(), &s3.ListObjectVersionsInput{Bucket: f.bucket.Bucket, Prefix: &f.bucket.Prefix})
	require.NoError(f.t, err)
	for _, version := range versions.Versions {
		if !*version.IsLatest {
			_, err := f.bucket.SDK.DeleteObject(f.t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: version.Key, VersionId: version.VersionId})
			require.NoError(f.t, err)
		}
	}
}

func TestMoveKeepsPermissionsThatNoHostHasRead(t *testing.T) {
	for name, afterMove := range map[string]func(*fixture){
		"same cluster": func(*fixture) {},
		"later PUT":    func(f *fixture) { f.putObject("new/doc", "later"); f.runTool("sync", f.directory) },
		"new cluster":  func(f *fixture) { f.startSuccessorCluster() },
	} {
		t.Run(name, func(t *testing.T) {
			f := startClusterWithUnreadPermissions(t)
			f.hosts[0].runScript("mv old new")
			f.runTool("sync", f.directory)
			afterMove(f)
			f.requireUnreadPermissions("new")
		})
	}
}

func TestPutBeforeTheCopyOfAMoveKeepsPermissionsThatNoHostHasRead(t *testing.T) {
	f := startClusterWithUnreadPermissions(t)
	release := f.holdExports("new/")
	f.hosts[0].runScript("mv old new")
	f.putObject("new/doc", "later")
	release()
	f.runTool("sync", f.directory)
	require.Equal(t, "1001 600\n1001 600", f.hosts[0].runScript("stat -c '%u %a' new/doc new/doc.conflict-*"))
}

func TestMovedObjectsTakeNoPermissionsFromThoseThatTheyReplace(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	f.putObjectWithUserMetadata("home/", "", privateMarkerMetadata)
	for _, key := range []string{"", "doc", "year/", "year/doc"} {
		f.putObject("home/next/"+key, "")
	}
	f.waitForQueuedEvents(0)
	f.hosts = []*process{f.startProcess(0)}
	f.hosts[0].runScript("umask 022; mkdir -p home/current/year; echo public > home/current/doc")
	f.runTool("sync", f.directory)
	release := f.holdExports("home/current/")
	f.hosts[0].runScript("mv home/current home/former; mv home/next home/current")
	release()
	f.runTool("sync", f.directory)
	expected := map[string]string{"home/current": "1001:1001 700", "home/current/doc": "1001:1001 600", "home/current/year": "1001:1001 700"}
	f.requirePermissions(expected)
	f.startSuccessorCluster()
	f.requirePermissions(expected)
}

func TestDrainStoresPermissionsThatNoHostHasRead(t *testing.T) {
	f := startClusterWithUnreadPermissions(t)
	f.runTool("drain")
	f.deleteNoncurrentVersions()
	f.startSuccessorCluster()
	f.requireUnreadPermissions("old")
}

// putTwiceDuringFeedFault writes "doc" with permissions and then without any, and calls importKey before the fault ends.
func putTwiceDuringFeedFault(t *testing.T, fault control.FeedFaults, importKey func(*fixture)) *fixture {
	f := startSmallCluster(t)
	f.importObject("doc", "public")
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: fault})
	f.putObjectWithUserMetadata("doc", "first", privateFileMetadata)
	f.putObject("doc", "second")
	importKey(f)
	f.setStoreFaults(control.Faults{})
	return f
}

func importByOpen(f *fixture) { f.waitForOutput(f.hosts[0], "cat 0<> doc", "second") }

func TestPutKeepsThePermissionsOfASkippedVersion(t *testing.T) {
	for name, variant := range map[string]struct {
		fault     control.FeedFaults
		importKey func(*fixture)
	}{
		"events":      {control.FeedFaults{Stalled: true}, func(*fixture) {}},
		"late events": {control.FeedFaults{Stalled: true}, importByOpen},
		"listing":     {control.FeedFaults{LossRate: 1}, func(f *fixture) { f.runTool("sync", f.directory) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := putTwiceDuringFeedFault(t, variant.fault, variant.importKey)
			f.waitForOutput(f.hosts[0], "stat -c '%u:%g %a' doc", "1001:1001 600")
			f.waitForTree(tree{"doc": "second"})
			f.deleteNoncurrentVersions()
			f.startSuccessorCluster()
			f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
		})
	}
}

func TestLateEventOfAnOlderVersionRevertsNoChmod(t *testing.T) {
	for name, isImportedFirst := range map[string]bool{"after the import": true, "with the import": false} {
		t.Run(name, func(t *testing.T) {
			f := startSmallCluster(t)
			f.importObject("doc", "base")
			f.runTool("sync", f.directory)
			f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
			f.putObjectWithUserMetadata("doc", "first", map[string]string{"file-owner": "1001", "file-group": "1001", "file-permissions": "0100644"})
			f.putObjectWithUserMetadata("doc", "second", map[string]string{"notes": strings.Repeat("x", 1950)})
			importByOpen(f)
			f.hosts[0].runScript("chmod 600 doc")
			f.runTool("sync", f.directory)
			if f.putObject("doc", "third"); isImportedFirst {
				f.runTool("sync", f.directory)
			}
			f.setStoreFaults(control.Faults{})
			f.waitForQueuedEvents(0)
			f.waitForOutput(f.hosts[0], "cat doc", "third")
			require.Equal(t, "600", f.hosts[0].runScript("stat -c %a doc"))
		})
	}
}

func TestLateEventRevertsNoChmodToTheSameMode(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("echo private > doc; chmod 600 doc")
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.putObjectWithUserMetadata("doc", "first", map[string]string{"file-permissions": "0100644"})
	f.putObject("doc", "second")
	importByOpen(f)
	f.hosts[0].runScript("chmod 600 doc")
	f.setStoreFaults(control.Faults{})
	f.waitForQueuedEvents(0)
	f.runTool("sync", f.directory)
	f.requirePermissions(map[string]string{"doc": "0:0 600"})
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
			skipUnlessRoot(t)
			f := startMinimalCluster(t, "--export-delay=20s", "--scan-rate=1")
			f.hosts[0].runScript("mkdir $(seq 200)") // At that rate the scan does not get past these directories.
			f.hosts[0].runScript("mkdir last; cd last; " + variant.createScript)
			f.runTool("sync", f.directory+"/last")
			f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
			firstBody, secondBody := "", ""
			if variant.key == "doc" { // With equal ETags, the second PUT could count as a copy in place.
				firstBody, secondBody = "first", "second"
			}
			f.putObjectWithUserMetadata("last/"+variant.key, firstBody, map[string]string{"file-owner": "0", "file-permissions": "0755"})
			f.hosts[0].runScript("cd last; " + variant.changeScript)
			f.putObject("last/"+variant.key, secondBody)
			if variant.key == "doc" {
				f.waitForOutput(f.hosts[0], "cat 0<> last/doc", secondBody)
			}
			f.setStoreFaults(control.Faults{})
			f.waitForQueuedEvents(0)
			f.runTool("sync", f.directory+"/last")
			f.requirePermissions(map[string]string{"last/doc": variant.expected})
		})
	}
}

func TestLateEventRestoresAGroupWritableMode(t *testing.T) {
	for name, createFile := range map[string]func(*fixture){
		"imported file":     func(f *fixture) { f.importObject("doc", "public") },
		"file of a program": func(f *fixture) { f.hosts[0].runScript("echo public > doc; chmod 644 doc") },
	} {
		t.Run(name, func(t *testing.T) {
			f := startSmallCluster(t)
			createFile(f)
			f.runTool("sync", f.directory)
			f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
			f.putObjectWithUserMetadata("doc", "first", map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0100660"})
			f.putObject("doc", "second")
			importByOpen(f)
			f.putObject("doc", "third")
			f.waitForOutput(f.hosts[0], "cat 0<> doc", "third")
			f.setStoreFaults(control.Faults{})
			f.waitForOutput(f.hosts[0], "stat -c '%u:%g %a' doc", "1001:2000 660")
		})
	}
}

func TestDirectoryRenameBeforeALateEventKeepsPermissions(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 755 in")
	f.importObject("in/doc", "public")
	f.runTool("sync", f.directory)
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.putObjectWithUserMetadata("in/doc", "first", privateFileMetadata)
	f.putObject("in/doc", "second")
	f.waitForOutput(f.hosts[0], "cat 0<> in/doc", "second")
	f.hosts[0].runScript("mv in done")
	f.setStoreFaults(control.Faults{})
	f.waitForQueuedEvents(0)
	f.runTool("sync", f.directory)
	f.requirePermissions(map[string]string{"done/doc": "1001:1001 600"})
}

func TestFirstAccessToANewPrefixWithoutAFeedKeepsPermissions(t *testing.T) {
	for name, variant := range map[string]struct{ script, path string }{
		"lookup": {"cat claims/1/doc", "claims/1/doc"},
		"rename": {"mv claims moved", "moved/1/doc"},
	} {
		t.Run(name, func(t *testing.T) {
			skipUnlessRoot(t)
			f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--queue-url="}, longLease...)})
			f.runTool("sync", f.directory)
			f.putObjectWithUserMetadata("claims/1/doc", "first", privateFileMetadata)
			f.putObject("claims/1/doc", "second")
			f.waitForOutput(f.hosts[0], variant.script+" > /dev/null && echo done", "done")
			f.requirePermissions(map[string]string{variant.path: "1001:1001 600"})
		})
	}
}

func TestSkippedVersionWithoutAnEventKeepsItsPermissions(t *testing.T) {
	f := putTwiceDuringFeedFault(t, control.FeedFaults{LossRate: 1}, importByOpen)
	f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestScanListsNoHistoryThatItsPageHas(t *testing.T) {
	const keyCount = 200
	f := startMinimalCluster(t, "--queue-url=", "--scan-rate=1")
	f.hosts[0].runScript("mkdir in")
	f.runTool("sync", f.directory)
	for index := range keyCount {
		f.putObject(fmt.Sprint("in/", index), "body")
	}
	countListings := f.startRequestCounter("ListObjectVersions")
	f.runTool("sync", f.directory)
	require.Less(t, countListings(), keyCount/2)
}

func TestPurgeOfTheBaseAboveADeleteMarkerRevertsNoChmod(t *testing.T) {
	f := startSmallCluster(t)
	for _, script := range []string{"echo earlier > doc", "rm doc", "echo public > doc; chmod 666 doc", "chown 1001:1001 doc; chmod 600 doc"} {
		f.hosts[0].runScript(script)
		f.runTool("sync", f.directory)
	}
	base := f.headObject("doc").VersionId
	f.cluster.Gateways[0].Kill()
	f.putObject("doc", "private")
	_, err := f.bucket.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("doc"), VersionId: base})
	require.NoError(t, err)
	f.restartFirstGateway()
	f.waitForOutput(f.hosts[0], "cat doc", "private")
	f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
}
