package test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestConflictCopyFromALostDirectoryReplacesNoFileOfTheRoot(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Hosts: 2, Stores: 1, GatewayArgs: longLease})
	f.hosts[0].runScript("mkdir job next; echo -n root > ../index.db; echo -n old > job/index.db")
	file := f.hosts[0].startWrite("job/index.db", os.O_WRONLY, "new")
	f.hosts[1].runScript("rm -r job; ln -s next job")
	require.NoError(t, file.Close())

	copyPath := gjson.Get(f.runTool("conflicts", "list", "--json"), "@dig:path|0").String()
	output, err := exec.Command(f.cluster.Config.Binary, "conflicts", "resolve", copyPath, "--keep", "copy", "--cluster", f.cluster.InfoPath()).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), "is not its original")
	require.Equal(t, "rootnew", f.hosts[0].runScript("cat ../index.db ../index.conflict-*"))
}
