package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

var privateMarkerMetadata = map[string]string{"file-owner": "1001", "file-group": "1001", "file-permissions": "0040700"}

func (f *fixture) addRestrictedHost(restrictions pki.Identity) *process {
	host, err := f.cluster.AddRestrictedHost(f.t.Context(), restrictions)
	require.NoError(f.t, err)
	if restrictions.Prefix != "" {
		return (&fixture{t: f.t}).startProcessOnMount(host.MountPath)
	}
	return f.startProcessOnMount(host.MountPath)
}

func startSmallCluster(t *testing.T) *fixture {
	skipUnlessRoot(t)
	return startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 1, Stores: 1, GatewayArgs: longLease})
}

func TestPutUnderTheOldPrefixOfAMoveKeepsPermissions(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir claim; echo -n first > claim/doc; chown 1001:1001 claim/doc; chmod 600 claim/doc")
	f.runTool("sync", f.directory)
	f.holdExports("moved/")
	f.hosts[0].runScript("mv claim moved")
	f.importObject("claim/doc", "second")
	f.requirePermissions(map[string]string{"claim/doc": "1001:1001 600"})
}

func TestPlainMarkerKeepsPermissionsThatNoGatewayHasRead(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	f.putObjectWithUserMetadata("unused/private/", "", privateMarkerMetadata)
	for _, key := range []string{"private/", "private/doc", "plain/", "plain/", "plain/doc"} {
		f.putObject("unused/"+key, "")
	}
	f.hosts = []*process{f.startProcess(0)}
	f.requirePermissions(map[string]string{
		"unused/private": "1001:1001 700", "unused/private/doc": "1001:1001 600", "unused/plain": "0:0 755", "unused/plain/doc": "0:0 644",
	})
}

func TestRestoredMountRootKeepsPermissions(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 inbox; chown 1001:1001 inbox")
	f.runTool("sync", f.directory)
	host := f.addRestrictedHost(pki.Identity{Prefix: f.directory + "/inbox/"})
	f.pruneDirectory("inbox", "")
	host.writeFile("doc", "private")
	f.requirePermissions(map[string]string{"inbox": "1001:1001 700"})
}

func TestMountRootFollowsItsPathAfterRmdir(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -p claims/west")
	host := f.addRestrictedHost(pki.Identity{Prefix: f.directory + "/claims/west/"})
	for _, removed := range []string{"claims/west", "claims"} {
		f.hosts[0].runScript("rm -r " + removed + "; mkdir -p claims/west; echo " + removed + " > claims/west/doc")
		require.Equal(t, "doc\n"+removed, host.runScript("ls; cat doc"))
	}
}

func TestConflictCopyInASuccessorOfItsDirectoryIsPrivate(t *testing.T) {
	f := useSharedCluster(t)
	for directory, script := range map[string]string{"reused": "rm -r reused; mkdir -m 755 reused", "restored": "rm -r restored"} {
		f.hosts[0].runScript("mkdir -m 755 " + directory + "; echo -n old > " + directory + "/doc; chmod 644 " + directory + "/doc")
		file := f.hosts[0].startWrite(directory+"/doc", os.O_WRONLY, "private")
		f.hosts[1].runScript("chmod 700 " + directory + "; " + script)
		require.NoError(t, file.Close())
		require.Equal(t, "600\nprivate", f.hosts[1].runScript("cd "+directory+"; stat -c %a doc.conflict-*; cat doc.conflict-*"))
	}
}

func TestWiderMarkerDirectlyAfterAPutLeavesItsFilePrivate(t *testing.T) {
	f := startSmallCluster(t)
	for round := range 4 { // In most rounds, both writes fall into one second of the store's clock.
		directory := fmt.Sprint("inbox", round)
		f.hosts[0].runScript("mkdir -m 700 " + directory)
		f.runTool("sync", f.directory)
		f.importObject(directory+"/doc", "body")
		f.putObjectWithUserMetadata(directory+"/", "", map[string]string{"file-permissions": "0040755"})
		f.waitForOutput(f.hosts[0], "stat -c %a "+directory, "755")
		f.importObject(directory+"/later", "body")
		f.waitForOutput(f.hosts[0], "stat -c %a "+directory+"/later", "644")
		f.requirePermissions(map[string]string{directory + "/doc": "0:0 600"})
	}
}

func TestLateMarkerCorrectsTheLastKeyOfALargeDirectory(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 755 large")
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range 4100 {
		uploads.Go(func() error {
			_, err := f.bucket.PutObject(t.Context(), fmt.Sprint("large/", index), nil)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	f.runTool("sync", f.directory)
	f.waitForQueuedEvents(0)
	f.waitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	rules := []control.Rule{{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.bucket.Prefix, KeySuffix: "/"}}
	f.setStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{LossRate: 1}})
	f.putObjectWithUserMetadata("large/", "", privateMarkerMetadata)
	f.setStoreFaults(control.Faults{Rules: rules})
	f.importObject("large/last", "private")
	f.setStoreFaults(control.Faults{})
	f.runTool("sync", f.directory)
	f.waitForOutput(f.hosts[0], "stat -c '%u %a' large large/last", "1001 700\n1001 600")
}
