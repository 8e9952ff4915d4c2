package contract

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestConflictCopyFromALostDirectoryReplacesNoFileOfTheRoot(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 2, Stores: 1, GatewayArgs: e2e.LongLease})
	f.Hosts[0].RunScript("mkdir job next; echo -n root > ../index.db; echo -n old > job/index.db")
	file := f.Hosts[0].StartWrite("job/index.db", os.O_WRONLY, "new")
	f.Hosts[1].RunScript("rm -r job; ln -s next job")
	require.NoError(t, file.Close())

	copyPath := gjson.Get(f.RunTool("conflicts", "list", "--json"), "@dig:path|0").String()
	output, err := exec.Command(f.Cluster.Config.Binary, "conflicts", "resolve", copyPath, "--keep", "copy", "--cluster",
		f.Cluster.InfoPath()).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "is not its original")
	require.Equal(t, "rootnew", f.Hosts[0].RunScript("cat ../index.db ../index.conflict-*"))
}
