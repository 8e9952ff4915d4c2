package sync

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestUploadThatBeginsAfterAnExportIsNoRace(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: []string{"--race-window=1h"},
	})
	for _, name := range []string{"uploaded", "put"} {
		f.Hosts[0].MustWriteFile(name, "file")
		f.WaitForObject(name, "file")
	}
	_, err := f.Bucket.PutMultipart(t.Context(), "uploaded", []byte("object"), func() {})
	require.NoError(t, err)
	f.PutObject("put", "object")
	f.WaitForTree(e2e.Tree{"uploaded": "object", "put": "object"})
	f.RequireRetainedCopies(e2e.RetainedCopies{"put": {"file"}})
}

func TestKeysAreNoMoreOpenThanAMarkerWhoseEventIsLate(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir -m 755 existing")
	f.RunTool("sync", f.Directory)
	f.WaitForQueuedEvents(0)
	private := map[string]string{"file-owner": "0", "file-group": "0", "file-permissions": "0040711"}
	f.WaitForMeasuredFeed() // Until then, lookups send the listings that the store holds.
	// The scan must not find the markers either.
	rules := []control.Rule{
		{Action: control.Hold, Operations: []string{"ListObjectVersions"}, KeyPrefix: f.Bucket.Prefix, KeySuffix: "/"},
	}
	f.SetStoreFaults(control.Faults{Rules: rules, Feed: control.FeedFaults{LossRate: 1}})
	f.PutObjectWithUserMetadata("new/", "", private)
	f.PutObjectWithUserMetadata("existing/", "", private)
	f.SetStoreFaults(control.Faults{Rules: rules})
	for _, key := range []string{"new/a/file", "new/file", "existing/file"} {
		f.ImportObject(key, "body")
	}
	require.Equal(t, "711\n711\n600\n600", f.Hosts[0].RunScript("stat -c %a new new/a new/file new/a/file"))
	f.SetStoreFaults(control.Faults{})
	f.RunTool("sync", f.Directory)
	f.WaitForOutput(f.Hosts[0], "stat -c %a existing existing/file", "711\n600")
}

func TestReplicaThatArrivesBeforeRenameInUnlistedDirectoryIsKept(t *testing.T) {
	t.Run("lookup", func(t *testing.T) { checkRenameOverReplica(t, false) })
	t.Run("listing", func(t *testing.T) { checkRenameOverReplica(t, true) })
}

func checkRenameOverReplica(t *testing.T, listsDirectory bool) {
	e2e.SkipOnExternalStore(t)
	e2e.RunInParallel(t)
	layer := simdata.Layer{Count: 1, SizeDivisor: 1}
	cluster := devclustertest.Start(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, BaseLayer: layer, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
	})
	unlisted := path.Dir(layer.GetKey(0))
	f := &e2e.Fixture{T: t, Cluster: cluster, Directory: unlisted, Bucket: s3client.New(&cluster.Info, unlisted+"/")}
	proxy := f.StartStoreProxy()
	sourceTime := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead || path.Base(request.URL.Path) != "doc" {
			proxy.Store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.Store.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.Header().Set("Last-Modified", sourceTime)
		writer.Header().Set("X-Amz-Replication-Status", "REPLICA")
		writer.WriteHeader(response.Code)
	})
	root := (&e2e.Fixture{T: t}).StartProcessOnMount(cluster.Info.Mounts[0].Path)
	root.MustWriteFile("doc.tmp", "file")
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.PutObject("doc", "object")
	if listsDirectory {
		root.RunScript("ls '" + unlisted + "'")
	}
	require.NoError(t, root.Rename("doc.tmp", unlisted+"/doc"))
	require.Equal(t, "object file", root.RunScript("cd '"+unlisted+"'; echo $(cat doc) $(cat doc.conflict-*)"))
}
