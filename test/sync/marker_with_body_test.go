package sync

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestSyncReturnsAfterChmodOfDirectoryWhoseKeyHasABody(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.PutObject("folder/", "body")
	f.WaitForOutput(f.Hosts[0], "cat folder/%s3object", "body")
	f.Hosts[0].RunScript("chmod 700 folder")
	ctx, cancel := context.WithTimeout(t.Context(), e2e.ConditionTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, f.Cluster.Config.Binary, "sync", f.Directory, "--cluster",
		f.Cluster.InfoPath()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.WaitForObject("folder/", "body")

	f.Hosts[0].RunScript("rm folder/%s3object")
	f.RunTool("sync", f.Directory)
	require.Equal(t, "0040700", f.HeadObject("folder/").Metadata["file-permissions"])
}
