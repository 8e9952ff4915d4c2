package sync

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// startShell returns a function that runs one line in a shell that stays in directory, and returns its output.
func startShell(p *e2e.Process, directory string) (runLine func(string) string) {
	command := exec.CommandContext(p.T.Context(), "bash")
	input, err := command.StdinPipe()
	require.NoError(p.T, err)
	output, err := command.StdoutPipe()
	require.NoError(p.T, err)
	require.NoError(p.T, command.Start())
	p.T.Cleanup(func() { _ = command.Wait() })
	reader := bufio.NewReader(output)
	runLine = func(line string) string {
		_, err := fmt.Fprintf(input, "{ %s; } 2>&1; printf '\\0'\n", line)
		require.NoError(p.T, err)
		text, err := reader.ReadString(0)
		require.NoError(p.T, err)
		return strings.Trim(text, "\n\x00")
	}
	require.Empty(p.T, runLine("export LC_ALL=C; cd "+p.Directory+"/"+directory))
	return runLine
}

func TestMountedDirectorySurvivesEmptyPrefix(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Hosts: 1, Stores: 1, GatewayArgs: e2e.LongLease})
	f.ImportObject("north/inbox/first", "body")
	host, err := f.Cluster.AddRestrictedHost(t.Context(), pki.Identity{Prefix: f.Directory + "/north/inbox/"})
	require.NoError(t, err)
	poller := &e2e.Process{T: t, Directory: host.MountPath}

	f.PruneDirectory("north", "inbox/first")
	require.Empty(t, poller.RunScript("ls"))
	f.PutObject("north/inbox/second", "body")
	f.WaitForOutput(poller, "ls; cat second", "second\nbody")

	f.PruneDirectory("north", "inbox/second")
	poller.RunScript("echo -n body > third")
	f.WaitForTree(e2e.Tree{"north/inbox/third": "body"})
}

func TestWorkingDirectorySurvivesEmptyPrefix(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("north/inbox/first", "body")
	// The first host also looks the directory up while it is absent.
	shells := []func(string) string{startShell(f.Hosts[0], "north/inbox"), startShell(f.Hosts[1], "north/inbox")}
	runElsewhere := startShell(f.Hosts[2], ".")
	require.Empty(t, runElsewhere("exec 9< north/inbox"))

	f.PruneDirectory("north", "inbox/first")
	require.Empty(t, shells[0]("ls"))
	f.ImportObject("north/inbox/second", "body")
	for index, runLine := range shells {
		require.Equal(t, "second\ninbox\n"+f.Hosts[index].Directory+"/north/inbox\nbody",
			runLine("ls; ls ..; readlink /proc/self/cwd; cat second"))
	}
	require.Equal(t, "second", runElsewhere("ls /dev/fd/9/"))

	f.PruneDirectory("north", "inbox/second")
	require.Empty(t, shells[1]("echo -n body > third"))
	require.Empty(t, shells[0]("mkdir fourth"))
	f.WaitForTree(e2e.Tree{"north/inbox/third": "body", "north/inbox/fourth/": ""})
}

func TestRemovedWorkingDirectoryStaysRemoved(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("mkdir spool")
	runLine := startShell(f.Hosts[1], "spool")
	f.Hosts[0].RunScript("rmdir spool")
	require.Contains(t, runLine("touch first"), "No such file")
	f.Hosts[0].RunScript("mkdir spool")
	require.Contains(t, runLine("touch second"), "No such file")
	f.WaitForTree(e2e.Tree{"spool/": ""})
}
