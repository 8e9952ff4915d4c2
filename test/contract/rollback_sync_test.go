package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestStrictReaderWaitsForAFileThatHasReturnedToItsKey(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--export-delay=20s"}, e2e.LongLease...),
	})
	host, err := f.Cluster.AddHost(t.Context(), "--consistency=strict")
	require.NoError(t, err)
	strict := f.StartProcessOnMount(host.MountPath)
	for _, step := range []struct{ script, expected string }{
		{"printf original > doc", "original"},
		{"mv doc backup; printf rejected > doc", "rejected"},
		{"mv backup doc", "original"},
	} {
		f.Hosts[0].RunScript(step.script)
		strict.RequireContent("doc", step.expected)
		body, err := f.Bucket.GetObject(t.Context(), "doc", "")
		require.NoError(t, err)
		require.Equal(t, step.expected, string(body))
	}
}
