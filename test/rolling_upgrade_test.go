package test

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
	"duplexfs.dev/duplexfs/internal/testing/verify/testbuild"
)

// replaceGateway restarts gateway with binary, or with the current build if that is "".
func (f *fixture) replaceGateway(gateway *devcluster.Process, binary string) {
	f.t.Helper()
	gateway.Stop()
	gateway.Binary = binary
	require.NoError(f.t, gateway.Restart(f.t.Context()))
	f.runTool("node", "wait")
}

// tryTextTool runs an administrative command of the current build.
func (f *fixture) tryTextTool(arguments ...string) (string, error) {
	arguments = append(arguments, "--cluster", f.cluster.InfoPath())
	output, err := exec.CommandContext(f.t.Context(), f.cluster.Config.Binary, arguments...).CombinedOutput()
	return strings.Join(strings.Fields(string(output)), " "), err
}

func (f *fixture) requireRefusedFinalization(expected string) {
	f.t.Helper()
	output, err := f.tryTextTool("node", "finalize")
	require.Error(f.t, err, output)
	require.Contains(f.t, output, expected)
}

func (f *fixture) waitForStatusText(expected string) {
	f.t.Helper()
	f.waitUntil(func() error {
		output, _ := f.tryTextTool("status")
		if !strings.Contains(output, expected) {
			return fmt.Errorf("the status lacks %q: %s", expected, output)
		}
		return nil
	})
}

func (f *fixture) hasNextFormat() bool {
	for _, gateway := range f.cluster.Gateways {
		content, err := os.ReadFile(gateway.LogPath)
		require.NoError(f.t, err)
		if strings.Contains(string(content), testbuild.NextFormatMessage) {
			return true
		}
	}
	return false
}

func TestProgramsRunThroughATakeoverAndARollingUpgrade(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Stores: 1})
	next, gateways := devclustertest.BuildNextVersion(t), f.cluster.Gateways
	f.runProgramsDuring(func() {
		f.cluster.Hosts[0].Binary = next
		f.takeOver()
		f.replaceGateway(gateways[0], next)
		f.requireRefusedFinalization(fmt.Sprintf("gateway 2 has cluster version %d, and another has", version.Cluster))
		f.replaceGateway(gateways[1], next)
		f.replaceGateway(gateways[2], next)
		f.waitForStatusText("duplexfs node finalize starts it")
		f.replaceGateway(gateways[0], "")
		f.replaceGateway(gateways[0], next)
		require.False(t, f.hasNextFormat())

		f.runTool("node", "finalize")
		f.waitForStatusText(fmt.Sprintf("Cluster version: %d Hosts", version.Cluster+1))
		f.waitForStatusText(fmt.Sprintf("(cluster %d) h1 next (cluster %d) h0", version.Cluster, version.Cluster+1))
		f.hosts[1].runScript("flock counter true")
		require.True(t, f.hasNextFormat())
		f.cluster.Hosts[1].Binary = next
		require.NoError(t, f.cluster.Hosts[1].TakeOver(t.Context()))
	})
}

func TestKilledUpgradeContinuesAndFinalizedOneRefusesTheOldBuild(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Stores: 1})
	next, gateways, expected := devclustertest.BuildNextVersion(t), f.cluster.Gateways, tree{}
	saveAndKillGateways := func(name string) {
		f.hosts[0].runScript(fmt.Sprintf("flock %s sh -c 'printf saved > %[1]s'", name))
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
	f.requireRefusedFinalization("gateway 3 does not report its version")
	require.NoError(t, gateways[2].Restart(t.Context()))
	f.runTool("node", "wait")
	f.runTool("node", "finalize")
	saveAndKillGateways("after")

	gateways[0].Binary = ""
	require.ErrorContains(t, gateways[0].Restart(t.Context()), fmt.Sprintf("cluster version %d", version.Cluster+1))
	restartGateways(next, next, next)
	f.runTool("node", "finalize") // A repetition has no effect.
	f.waitForTree(expected)
}
