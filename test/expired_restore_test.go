package test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreReportsAFileWhoseVersionHasExpired(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("echo -n original > expired")
	f.importObject("intact", "original")
	f.runTool("sync", f.directory)
	moment := f.hosts[0].runScript("date -u +%FT%T.%NZ; sleep 1.5") // The store's times have whole seconds.
	f.hosts[0].runScript("echo -n damaged > expired; echo -n later > created")
	f.deleteObject("absent")
	f.runTool("sync", f.directory)
	f.deleteNoncurrentVersions()
	arguments := []string{"restore", f.directory, "--at", moment, "--cluster", f.cluster.InfoPath()}
	output, err := exec.CommandContext(t.Context(), f.cluster.Config.Binary, arguments...).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `failed .*/expired: `, string(output))
	require.Contains(t, string(output), "Failed: 1.")
}
