package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestStrictReaderWaitsForAFileThatHasReturnedToItsKey(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--export-delay=20s"}, longLease...)})
	host, err := f.cluster.AddHost(t.Context(), "--consistency=strict")
	require.NoError(t, err)
	strict := f.startProcessOnMount(host.MountPath)
	for _, step := range []struct{ script, expected string }{
		{"printf original > doc", "original"},
		{"mv doc backup; printf rejected > doc", "rejected"},
		{"mv backup doc", "original"},
	} {
		f.hosts[0].runScript(step.script)
		strict.requireContent("doc", step.expected)
		body, err := f.bucket.GetObject(t.Context(), "doc", "")
		require.NoError(t, err)
		require.Equal(t, step.expected, string(body))
	}
}
