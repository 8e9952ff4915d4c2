package test

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyncReturnsAfterChmodOfDirectoryWhoseKeyHasABody(t *testing.T) {
	f := useSharedCluster(t)
	f.putObject("folder/", "body")
	f.waitForOutput(f.hosts[0], "cat folder/%s3object", "body")
	f.hosts[0].runScript("chmod 700 folder")
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, f.cluster.Config.Binary, "sync", f.directory, "--cluster", f.cluster.InfoPath()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.waitForObject("folder/", "body")

	f.hosts[0].runScript("rm folder/%s3object")
	f.runTool("sync", f.directory)
	require.Equal(t, "0040700", f.headObject("folder/").Metadata["file-permissions"])
}
