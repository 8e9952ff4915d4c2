package operations

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestRestoreReportsAFileWhoseVersionHasExpired(t *testing.T) {
	f := e2e.StartSmallCluster(t)
	f.Hosts[0].RunScript("echo -n original > expired")
	f.ImportObject("intact", "original")
	f.RunTool("sync", f.Directory)
	moment := f.Hosts[0].RunScript("date -u +%FT%T.%NZ; sleep 1.5") // The store's times have whole seconds.
	f.Hosts[0].RunScript("echo -n damaged > expired; echo -n later > created")
	f.DeleteObject("absent")
	f.RunTool("sync", f.Directory)
	f.DeleteNoncurrentVersions()
	arguments := []string{"restore", f.Directory, "--at", moment, "--cluster", f.Cluster.InfoPath()}
	output, err := exec.CommandContext(t.Context(), f.Cluster.Config.Binary, arguments...).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `failed .*/expired: `, string(output))
	require.Contains(t, string(output), "Failed: 1.")
}
