package test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestRecoveryReportsAKeyWhoseConditionAlwaysFails(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 1})
	proxy := f.startStoreProxy()
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/inbox/") {
			writeStoreError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
		} else {
			proxy.store.ServeHTTP(writer, request)
		}
	})
	f.applyToGateways(control.Rule{Action: control.Deny, KeyPrefix: f.bucket.Prefix + "inbox/", Operations: []string{"PutObject"}})
	require.NoError(t, f.hosts[0].Mkdir("inbox"))
	f.runTool("node", "wait")
	f.cluster.Gateways[1].Kill()
	f.cluster.Gateways[2].Kill()
	require.Contains(t, f.runTool("recover", "--lost", "2,3"), "the store refuses a condition")
}
