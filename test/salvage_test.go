package test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func startLinkedFile(t *testing.T) (*fixture, *storeProxy) {
	f, proxy := startProxiedCluster(t)
	f.importObject("incoming", "0123456789")
	f.hosts[0].runScript("ln incoming doc")
	f.runTool("sync", f.directory)
	return f, proxy
}

// editAndExpireIncoming saves an edit through the name incoming, and deletes the version that holds
// the other bytes before the export of doc can read them.
func (f *fixture) editAndExpireIncoming(proxy *storeProxy) {
	versionID := *f.headObject("incoming").VersionId
	file := f.hosts[0].startWrite("incoming", os.O_WRONLY, "new")
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix})
	require.NoError(f.t, file.Close())
	require.NoError(f.t, f.hosts[0].Unlink("incoming"))
	// An export sends at most 3 HEAD requests and their hedges, so by then one of an earlier revision has failed.
	proxy.waitForRequests(f, 7, func(request *http.Request) bool {
		return request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/doc")
	})
	f.waitUntil(func() error { return f.compareBucket(tree{"doc": "0123456789"}) })
	f.deleteVersionPermanently("incoming", versionID)
	f.setStoreFaults(control.Faults{})
}

func TestSalvageTakesUnchangedBytesFromTheIntactObject(t *testing.T) {
	f, proxy := startLinkedFile(t)
	f.editAndExpireIncoming(proxy)
	f.waitForTree(tree{"doc": "new3456789"})
}

func TestSalvageKeepsTheIntactObjectOfAnOlderRevision(t *testing.T) {
	f, proxy := startLinkedFile(t)
	file := f.hosts[0].startWrite("incoming", os.O_WRONLY, generateContent(1, 2<<20)) // A smaller export would be cached.
	f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.bucket.Prefix + "doc"})
	require.NoError(t, file.Close())
	f.runTool("sync", f.directory+"/incoming")
	f.editAndExpireIncoming(proxy)
	f.waitForTree(tree{"doc": "0123456789", "doc.conflict": "new"})
}
