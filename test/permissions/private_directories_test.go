package permissions

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

var privateMarkerMetadata = map[string]string{"file-owner": "1001", "file-group": "1001", "file-permissions": "0040700"}

func TestPutUnderTheOldPrefixOfAMoveKeepsPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir claim; echo -n first > claim/doc; chown 1001:1001 claim/doc; chmod 600 claim/doc")
	f.RunTool("sync", f.Directory)
	f.HoldExports("moved/")
	f.Hosts[0].RunScript("mv claim moved")
	f.ImportObject("claim/doc", "second")
	f.RequirePermissions(map[string]string{"claim/doc": "1001:1001 600"})
}

func TestPlainMarkerKeepsPermissionsThatNoGatewayHasRead(t *testing.T) {
	f := e2e.StartClusterWithUnlistedDirectory(t)
	f.PutObjectWithUserMetadata("unused/private/", "", privateMarkerMetadata)
	for _, key := range []string{"private/", "private/doc", "plain/", "plain/", "plain/doc"} {
		f.PutObject("unused/"+key, "")
	}
	f.Hosts = []*e2e.Process{f.StartProcess(0)}
	f.RequirePermissions(map[string]string{
		"unused/private": "1001:1001 700", "unused/private/doc": "1001:1001 600", "unused/plain": "0:0 755",
		"unused/plain/doc": "0:0 644",
	})
}

func TestRestoredMountRootKeepsPermissions(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 700 inbox; chown 1001:1001 inbox")
	f.RunTool("sync", f.Directory)
	host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/inbox/"})
	f.PruneDirectory("inbox", "")
	host.MustWriteFile("doc", "private")
	f.RequirePermissions(map[string]string{"inbox": "1001:1001 700"})
}

func TestMountRootFollowsItsPathAfterRmdir(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -p claims/west")
	host := f.AddRestrictedHost(pki.Identity{Prefix: f.Directory + "/claims/west/"})
	for _, removed := range []string{"claims/west", "claims"} {
		f.Hosts[0].RunScript("rm -r " + removed + "; mkdir -p claims/west; echo " + removed + " > claims/west/doc")
		require.Equal(t, "doc\n"+removed, host.RunScript("ls; cat doc"))
	}
}

func TestConflictCopyInASuccessorOfItsDirectoryIsPrivate(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for directory, script := range map[string]string{
		"reused": "rm -r reused; mkdir -m 755 reused", "restored": "rm -r restored",
	} {
		f.Hosts[0].RunScript("mkdir -m 755 " + directory + "; echo -n old > " + directory + "/doc; chmod 644 " +
			directory + "/doc")
		file := f.Hosts[0].StartWrite(directory+"/doc", os.O_WRONLY, "private")
		f.Hosts[1].RunScript("chmod 700 " + directory + "; " + script)
		require.NoError(t, file.Close())
		require.Equal(t, "600\nprivate",
			f.Hosts[1].RunScript("cd "+directory+"; stat -c %a doc.conflict-*; cat doc.conflict-*"))
	}
}

func TestWiderMarkerDirectlyAfterAPutLeavesItsFilePrivate(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	for round := range 4 { // In most rounds, both writes fall into one second of the store's clock.
		directory := fmt.Sprint("inbox", round)
		f.Hosts[0].RunScript("mkdir -m 700 " + directory)
		f.RunTool("sync", f.Directory)
		f.ImportObject(directory+"/doc", "body")
		f.PutObjectWithUserMetadata(directory+"/", "", map[string]string{"file-permissions": "0040755"})
		f.WaitForOutput(f.Hosts[0], "stat -c %a "+directory, "755")
		f.ImportObject(directory+"/later", "body")
		f.WaitForOutput(f.Hosts[0], "stat -c %a "+directory+"/later", "644")
		f.RequirePermissions(map[string]string{directory + "/doc": "0:0 600"})
	}
}

func TestLateMarkerCorrectsTheLastKeyOfALargeDirectory(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 755 large")
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range 4100 {
		uploads.Go(func() error {
			_, err := f.Bucket.PutObject(t.Context(), fmt.Sprint("large/", index), nil)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	f.RunTool("sync", f.Directory)
	f.WaitForQueuedEvents(0)
	f.WaitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	rules := []control.Rule{
		{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.Bucket.Prefix, KeySuffix: "/"},
	}
	f.SetStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{LossRate: 1}})
	f.PutObjectWithUserMetadata("large/", "", privateMarkerMetadata)
	f.SetStoreFaults(control.Faults{Rules: rules})
	f.ImportObject("large/last", "private")
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	f.WaitForOutput(f.Hosts[0], "stat -c '%u %a' large large/last", "1001 700\n1001 600")
}

// A cluster that served a narrower prefix leaves such keys, which object clients could not read.
func TestRetainedCopiesOfAFormerClusterAreOnlyForRoot(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir listed")
	for _, directory := range []string{"listed/", "new/"} {
		f.ImportObject(directory+keymap.RetainedPrefix+"hr/salaries", "secret")
	}
	const statDirectories = "stat -c %u:%a listed/.duplexfs new/.duplexfs | uniq"
	require.Equal(t, "0:700", f.Hosts[0].RunScript(statDirectories))
	f.RunTool("drain")
	f.StartSuccessorCluster()
	require.Equal(t, "0:700", f.Hosts[0].RunScript("ls -A listed >/dev/null; "+statDirectories))
}
