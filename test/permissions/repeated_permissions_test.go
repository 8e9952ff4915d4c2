package permissions

import (
	"testing"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// readBeforeChmod returns the metadata that each of keys had before it became private.
func readBeforeChmod(f *e2e.Fixture, keys ...string) map[string]map[string]string {
	metadataByKey := map[string]map[string]string{}
	for _, key := range keys {
		f.Hosts[0].RunScript("umask 022; mkdir -p $(dirname " + key + "); printf first > " + key)
		f.RunTool("sync", f.Directory)
		metadataByKey[key] = f.HeadObject(key).Metadata
		f.Hosts[0].RunScript("chmod 600 " + key)
	}
	f.RunTool("sync", f.Directory)
	return metadataByKey
}

func TestSkippedPutThatRepeatsItsAttributesRevertsNoChmod(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	metadata := readBeforeChmod(f, "doc")["doc"]
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObjectWithUserMetadata("doc", "repeated", metadata)
	f.PutObject("doc", "plain")
	f.SetStoreFaults(control.Faults{})
	f.WaitForOutput(f.Hosts[0], "cat doc", "plain")
	f.RequirePermissions(map[string]string{"doc": "0:0 600"})
}

func TestNewClusterIgnoresTheAttributesThatAPutRepeats(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	metadataByKey := readBeforeChmod(f, "found/doc", "listed/doc", "moved/doc", "replaced/doc")
	f.Cluster.Gateways[0].Kill()
	for key, metadata := range metadataByKey {
		f.PutObjectWithUserMetadata(key, "repeated", metadata)
	}
	f.PutObject("replaced/doc", "plain")
	f.StartSuccessorCluster()
	f.Hosts[0].RunScript("ls listed; mv moved target")
	f.WaitForObject("target/doc", "repeated")
	f.RequirePermissions(map[string]string{
		"found/doc": "0:0 600", "listed/doc": "0:0 600", "target/doc": "0:0 600", "replaced/doc": "0:0 600",
	})
}

func TestUploadBelowAnEmptiedDirectoryKeepsItsOwnerInANewCluster(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("mkdir -m 711 home; chown 1001 home")
	f.RunTool("sync", f.Directory)
	f.ImportObject("home/inbox/first", "body")
	f.Hosts[0].RunScript("rm home/inbox/first")
	f.WaitForObject("home/inbox/", "")
	f.Hosts[0].RunScript("chown 2002 home")
	f.RunTool("sync", f.Directory)
	f.ImportObject("home/inbox/second", "body")
	expected := map[string]string{"home/inbox": "1001:0 711", "home/inbox/second": "1001:0 600"}
	f.RequirePermissions(expected)
	f.StartSuccessorCluster()
	f.RequirePermissions(expected)
}
