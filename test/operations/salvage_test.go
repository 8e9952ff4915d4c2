package operations

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func startLinkedFile(t *testing.T) (*e2e.Fixture, *e2e.StoreProxy) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("incoming", "0123456789")
	f.Hosts[0].RunScript("ln incoming doc")
	f.RunTool("sync", f.Directory)
	return f, proxy
}

// editAndExpireIncoming saves an edit through the name incoming, and deletes the version that holds
// the other bytes before the export of doc can read them.
func editAndExpireIncoming(f *e2e.Fixture, proxy *e2e.StoreProxy) {
	versionID := *f.HeadObject("incoming").VersionId
	file := f.Hosts[0].StartWrite("incoming", os.O_WRONLY, "new")
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix,
	})
	require.NoError(f.T, file.Close())
	require.NoError(f.T, f.Hosts[0].Unlink("incoming"))
	// An export sends at most 3 HEAD requests and their hedges, so by then one of an earlier revision has failed.
	proxy.WaitForRequests(f, 7, func(request *http.Request) bool {
		return request.Method == http.MethodHead && strings.HasSuffix(request.URL.Path, "/doc")
	})
	f.WaitUntil(func() error { return f.CompareBucket(e2e.Tree{"doc": "0123456789"}) })
	f.DeleteVersionPermanently("incoming", versionID)
	f.SetStoreFaults(control.Faults{})
}

func TestSalvageTakesUnchangedBytesFromTheIntactObject(t *testing.T) {
	f, proxy := startLinkedFile(t)
	editAndExpireIncoming(f, proxy)
	f.WaitForTree(e2e.Tree{"doc": "new3456789"})
}

func TestSalvageKeepsTheIntactObjectOfAnOlderRevision(t *testing.T) {
	f, proxy := startLinkedFile(t)
	// A smaller export would be cached.
	file := f.Hosts[0].StartWrite("incoming", os.O_WRONLY, e2e.GenerateContent(1, 2<<20))
	f.ApplyToGateways(control.Rule{
		Action: control.Throttle, Operations: []string{"HeadObject"}, KeyPrefix: f.Bucket.Prefix + "doc",
	})
	require.NoError(t, file.Close())
	f.RunTool("sync", f.Directory+"/incoming")
	editAndExpireIncoming(f, proxy)
	f.WaitForTree(e2e.Tree{"doc": "0123456789", "doc.conflict": "new"})
}
