package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func startLinkedFile(t *testing.T) *fixture {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	f.importObject("incoming", "0123456789")
	f.hosts[0].runScript("ln incoming doc")
	f.runTool("sync", f.directory)
	return f
}

// editAndExpireIncoming saves an edit through the name incoming, and deletes the version that holds
// the other bytes before the export of doc can read them.
func (f *fixture) editAndExpireIncoming() {
	versionID := *f.headObject("incoming").VersionId
	file := f.hosts[0].startWrite("incoming", os.O_WRONLY, "new")
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix})
	require.NoError(f.t, file.Close())
	require.NoError(f.t, f.hosts[0].Unlink("incoming"))
	f.waitUntil(func() error { return f.compareBucket(tree{"doc": "0123456789"}) })
	f.deleteVersionPermanently("incoming", versionID)
	f.setStoreFaults(control.Faults{})
}

func TestSalvageTakesUnchangedBytesFromTheIntactObject(t *testing.T) {
	f := startLinkedFile(t)
	f.editAndExpireIncoming()
	f.waitForTree(tree{"doc": "new3456789"})
}

func TestSalvageKeepsTheIntactObjectOfAnOlderRevision(t *testing.T) {
	f := startLinkedFile(t)
	file := f.hosts[0].startWrite("incoming", os.O_WRONLY, generateContent(1, 2<<20)) // A smaller export would be cached.
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "doc"})
	require.NoError(t, file.Close())
	f.runTool("sync", f.directory+"/incoming")
	f.editAndExpireIncoming()
	f.waitForTree(tree{"doc": "0123456789", "doc.conflict": "new"})
}
