package test

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// startShell returns a function that runs one line in a shell that stays in directory, and returns its output.
func (p *process) startShell(directory string) (runLine func(string) string) {
	command := exec.CommandContext(p.t.Context(), "bash")
	input, err := command.StdinPipe()
	require.NoError(p.t, err)
	output, err := command.StdoutPipe()
	require.NoError(p.t, err)
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() { _ = command.Wait() })
	reader := bufio.NewReader(output)
	runLine = func(line string) string {
		_, err := fmt.Fprintf(input, "{ %s; } 2>&1; printf '\\0'\n", line)
		require.NoError(p.t, err)
		text, err := reader.ReadString(0)
		require.NoError(p.t, err)
		return strings.Trim(text, "\n\x00")
	}
	require.Empty(p.t, runLine("export LC_ALL=C; cd "+p.directory+"/"+directory))
	return runLine
}

// pruneDirectory deletes the only key below directory, and waits until that is gone from the first host.
func (f *fixture) pruneDirectory(directory, key string) {
	f.t.Helper()
	f.deleteObject(directory + "/" + key)
	f.waitForOutput(f.hosts[0], "[ ! -e "+directory+" ]", "")
}

func TestMountedDirectorySurvivesEmptyPrefix(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1, GatewayArgs: longLease})
	f.importObject("north/inbox/first", "body")
	host, err := f.cluster.AddRestrictedHost(t.Context(), pki.Identity{Prefix: f.directory + "/north/inbox/"})
	require.NoError(t, err)
	poller := &process{t: t, directory: host.MountPath}

	f.pruneDirectory("north", "inbox/first")
	require.Empty(t, poller.runScript("ls"))
	f.putObject("north/inbox/second", "body")
	f.waitForOutput(poller, "ls; cat second", "second\nbody")

	f.pruneDirectory("north", "inbox/second")
	poller.runScript("echo -n body > third")
	f.waitForTree(tree{"north/inbox/third": "body"})
}

func TestWorkingDirectorySurvivesEmptyPrefix(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("north/inbox/first", "body")
	// The first host also looks the directory up while it is absent.
	shells := []func(string) string{f.hosts[0].startShell("north/inbox"), f.hosts[1].startShell("north/inbox")}
	runElsewhere := f.hosts[2].startShell(".")
	require.Empty(t, runElsewhere("exec 9< north/inbox"))

	f.pruneDirectory("north", "inbox/first")
	require.Empty(t, shells[0]("ls"))
	f.importObject("north/inbox/second", "body")
	for index, runLine := range shells {
		require.Equal(t, "second\ninbox\n"+f.hosts[index].directory+"/north/inbox\nbody", runLine("ls; ls ..; readlink /proc/self/cwd; cat second"))
	}
	require.Equal(t, "second", runElsewhere("ls /dev/fd/9/"))

	f.pruneDirectory("north", "inbox/second")
	require.Empty(t, shells[1]("echo -n body > third"))
	require.Empty(t, shells[0]("mkdir fourth"))
	f.waitForTree(tree{"north/inbox/third": "body", "north/inbox/fourth/": ""})
}

func TestRemovedWorkingDirectoryStaysRemoved(t *testing.T) {
	f := useSharedCluster(t)
	f.hosts[0].runScript("mkdir spool")
	runLine := f.hosts[1].startShell("spool")
	f.hosts[0].runScript("rmdir spool")
	require.Contains(t, runLine("touch first"), "No such file")
	f.hosts[0].runScript("mkdir spool")
	require.Contains(t, runLine("touch second"), "No such file")
	f.waitForTree(tree{"spool/": ""})
}
