package operations

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/version"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// replaceGateway restarts gateway with binary, or with the current build if that is "".
func replaceGateway(f *e2e.Fixture, gateway *devcluster.Process, binary string) {
	f.T.Helper()
	gateway.Stop()
	gateway.Binary = binary
	require.NoError(f.T, gateway.Restart(f.T.Context()))
	f.RunTool("node", "wait")
}

// tryTextTool runs an administrative command of the current build.
func tryTextTool(f *e2e.Fixture, arguments ...string) (string, error) {
	arguments = append(arguments, "--cluster", f.Cluster.InfoPath())
	output, err := exec.CommandContext(f.T.Context(), f.Cluster.Config.Binary, arguments...).CombinedOutput()
	return strings.Join(strings.Fields(string(output)), " "), err
}

func requireRefusedFinalization(f *e2e.Fixture, expected string) {
	f.T.Helper()
	output, err := tryTextTool(f, "node", "finalize")
	require.Error(f.T, err, output)
	require.Contains(f.T, output, expected)
}

func waitForStatusText(f *e2e.Fixture, expected string) {
	f.T.Helper()
	f.WaitUntil(func() error {
		output, _ := tryTextTool(f, "status")
		if !strings.Contains(output, expected) {
			return fmt.Errorf("the status lacks %q: %s", expected, output)
		}
		return nil
	})
}

func hasNextFormat(f *e2e.Fixture) bool {
	for _, gateway := range f.Cluster.Gateways {
		content, err := os.ReadFile(gateway.LogPath)
		require.NoError(f.T, err)
		if strings.Contains(string(content), testbuild.NextFormatMessage) {
			return true
		}
	}
	return false
}

func TestProgramsRunThroughATakeoverAndARollingUpgrade(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Stores: 1})
	next, gateways := devclustertest.BuildNextVersion(t), f.Cluster.Gateways
	f.RunProgramsDuring(func() {
		f.Cluster.Hosts[0].Binary = next
		f.TakeOver()
		replaceGateway(f, gateways[0], next)
		requireRefusedFinalization(f, fmt.Sprintf("gateway 2 has cluster version %d, and another has", version.Cluster))
		replaceGateway(f, gateways[1], next)
		replaceGateway(f, gateways[2], next)
		waitForStatusText(f, "duplexfs node finalize starts it")
		replaceGateway(f, gateways[0], "")
		replaceGateway(f, gateways[0], next)
		require.False(t, hasNextFormat(f))

		f.RunTool("node", "finalize")
		waitForStatusText(f, fmt.Sprintf("Cluster version: %d Hosts", version.Cluster+1))
		waitForStatusText(f, fmt.Sprintf("(cluster %d) h1 next (cluster %d) h0", version.Cluster, version.Cluster+1))
		f.Hosts[1].RunScript("flock counter true")
		require.True(t, hasNextFormat(f))
		f.Cluster.Hosts[1].Binary = next
		require.NoError(t, f.Cluster.Hosts[1].TakeOver(t.Context()))
	})
}

func TestKilledUpgradeContinuesAndFinalizedOneRefusesTheOldBuild(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Stores: 1})
	next, gateways, expected := devclustertest.BuildNextVersion(t), f.Cluster.Gateways, e2e.Tree{}
	saveAndKillGateways := func(name string) {
		f.Hosts[0].RunScript(fmt.Sprintf("flock %s sh -c 'printf saved > %[1]s'", name))
		expected[name] = "saved"
		for _, gateway := range gateways {
			gateway.Kill()
		}
	}
	restartGateways := func(binaries ...string) {
		results := make(chan error, len(gateways))
		for index, gateway := range gateways {
			gateway.Binary = binaries[index]
			go func() { results <- gateway.Restart(t.Context()) }()
		}
		for range gateways {
			require.NoError(t, <-results)
		}
	}
	for index, binaries := range [][]string{{next, "", ""}, {next, next, next}, {"", "", ""}, {next, next, next}} {
		saveAndKillGateways(fmt.Sprint("before", index))
		restartGateways(binaries...)
	}
	gateways[2].Kill()
	requireRefusedFinalization(f, "gateway 3 does not report its version")
	require.NoError(t, gateways[2].Restart(t.Context()))
	f.RunTool("node", "wait")
	f.RunTool("node", "finalize")
	saveAndKillGateways("after")

	gateways[0].Binary = ""
	require.ErrorContains(t, gateways[0].Restart(t.Context()), fmt.Sprintf("cluster version %d", version.Cluster+1))
	restartGateways(next, next, next)
	f.RunTool("node", "finalize") // A repetition has no effect.
	f.WaitForTree(expected)
}
