package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestReplicaThatArrivesBeforeRenameInUnlistedDirectoryIsKept(t *testing.T) {
	t.Run("lookup", func(t *testing.T) { checkRenameOverReplica(t, false) })
	t.Run("listing", func(t *testing.T) { checkRenameOverReplica(t, true) })
}

func checkRenameOverReplica(t *testing.T, listsDirectory bool) {
	skipOnExternalStore(t)
	t.Parallel()
	layer := simdata.Layer{Count: 1, SizeDivisor: 1}
	cluster := devclustertest.Start(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, BaseLayer: layer, GatewayArgs: append([]string{"--queue-url="}, longLease...)})
	unlisted := path.Dir(layer.GetKey(0))
	f := &fixture{t: t, cluster: cluster, directory: unlisted, bucket: s3client.New(&cluster.Info, unlisted+"/")}
	proxy := f.startStoreProxy()
	sourceTime := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodHead || path.Base(request.URL.Path) != "doc" {
			proxy.store.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		proxy.store.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.Header().Set("Last-Modified", sourceTime)
		writer.Header().Set("X-Amz-Replication-Status", "REPLICA")
		writer.WriteHeader(response.Code)
	})
	root := (&fixture{t: t}).startProcessOnMount(cluster.Info.Mounts[0].Path)
	root.writeFile("doc.tmp", "file")
	f.setStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	f.putObject("doc", "object")
	if listsDirectory {
		root.runScript("ls '" + unlisted + "'")
	}
	require.NoError(t, root.Rename("doc.tmp", unlisted+"/doc"))
	require.Equal(t, "object file", root.runScript("cd '"+unlisted+"'; echo $(cat doc) $(cat doc.conflict-*)"))
}
