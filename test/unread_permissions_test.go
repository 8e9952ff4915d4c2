package test

import (
	"path"
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestPutKeepsPermissionsThatNoGatewayHasRead(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	directories := []string{"unused", "in-use", "listed-before", "listed-after", "moved"}
	for _, directory := range directories {
		f.putObject(directory+"/other", "body")
	}
	f.hosts = []*process{f.startProcess(0)}
	private := map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0100600"}
	expected := map[string]string{}
	for _, directory := range directories {
		if directory == "in-use" {
			f.waitForOutput(f.hosts[0], "cat in-use/other", "body")
		}
		f.putObjectWithUserMetadata(directory+"/replaced", "first", private)
		f.putObjectWithUserMetadata(directory+"/replaced", "second", map[string]string{"file-group": "3000"})
		f.putObjectWithUserMetadata(directory+"/deleted", "first", private)
		f.deleteObject(directory + "/deleted")
		if directory == "listed-before" {
			f.runTool("import", f.directory+"/"+directory)
		}
		f.putObject(directory+"/replaced", "third")
		f.putObject(directory+"/deleted", "second")
		if directory == "listed-before" || directory == "listed-after" {
			f.runTool("sync", f.directory+"/"+directory)
		}
		if directory == "moved" {
			f.hosts[0].runScript("mv moved renamed")
			directory = "renamed"
			f.waitForObject("renamed/replaced", "third")
		}
		expected[directory+"/replaced"], expected[directory+"/deleted"] = "1001:3000 600", "0:0 644"
	}
	f.requirePermissions(expected)
}

func TestLongUnreadHistoryKeepsPermissions(t *testing.T) {
	f := startClusterWithUnlistedDirectory(t)
	f.putObjectWithUserMetadata("unused/private", "first", map[string]string{"file-owner": "1001", "file-group": "2000", "file-permissions": "0100600"})
	for range 70 {
		f.putObject("unused/private", "later")
		f.putObject("unused/plain", "later")
	}
	f.hosts = []*process{f.startProcess(0)}
	f.requirePermissions(map[string]string{"unused/private": "1001:2000 600", "unused/plain": "0:0 644"})
}

// startClusterWithUnlistedDirectory uses a bucket with a key, because in an empty one every directory is listed.
func startClusterWithUnlistedDirectory(t *testing.T) *fixture {
	skipOnExternalStore(t)
	t.Parallel()
	layer := simdata.Layer{Count: 1, SizeDivisor: 1}
	cluster := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, BaseLayer: layer, GatewayArgs: longLease, FaultInjection: true})
	unlisted := path.Dir(layer.GetKey(0))
	return &fixture{t: t, cluster: cluster, directory: unlisted, bucket: s3client.New(&cluster.Info, unlisted+"/")}
}
