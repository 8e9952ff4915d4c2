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
