package stores

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRecoveryReportsAKeyWhoseConditionAlwaysFails(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	proxy := f.StartStoreProxy()
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/inbox/") {
			e2e.WriteStoreError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		} else {
			proxy.Store.ServeHTTP(writer, request)
		}
	})
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, KeyPrefix: f.Bucket.Prefix + "inbox/", Operations: []string{"PutObject"},
	})
	require.NoError(t, f.Hosts[0].Mkdir("inbox"))
	f.RunTool("node", "wait")
	f.Cluster.Gateways[1].Kill()
	f.Cluster.Gateways[2].Kill()
	require.Contains(t, f.RunTool("recover", "--lost", "2,3"), "the store refuses a condition")
}
