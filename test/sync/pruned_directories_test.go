package sync

import (
	"bufio"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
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

// A gateway caches a pruned directory for less than a second, and only on some paths, so the test uses many.
func TestPrunedDirectoriesCanBeCreatedAgainWithoutAFeed(t *testing.T) {
	const directoryCount = 40
	f := e2e.StartPrivateCluster(t, devcluster.Config{
		Hosts: 1, Stores: 1, GatewayArgs: append([]string{"--queue-url="}, e2e.LongLease...),
	})
	for index := range directoryCount {
		f.Hosts[0].RunScript(fmt.Sprintf("mkdir %d", index))
		f.PutObject(fmt.Sprintf("%d/job/stage/input/scan", index), "body")
	}
	f.WaitForOutput(f.Hosts[0], "cat */job/stage/input/scan | wc -c", fmt.Sprint(directoryCount*len("body")))
	for index := range directoryCount {
		f.DeleteObject(fmt.Sprintf("%d/job/stage/input/scan", index))
	}
	f.Hosts[0].RunScript(`ls | xargs -P 0 -n 1 sh -ec '
		while [ -e $0/job ]; do sleep 0.1; done
		mkdir $0/job $0/job/stage $0/job/stage/input
		printf text > $0/job/stage/input/result'`)
}

func TestRenameDoesNotKeepAnEmptiedSubdirectory(t *testing.T) {
	f, expected := importTreeWithoutFeed(t, 20, 1)
	f.DeleteObject("old/5/0")
	delete(expected, "new/5/0")
	require.NoError(t, f.Hosts[0].Rename("old", "new"))
	f.WaitForTree(expected)
}

func TestPrunedWorkingDirectoryObeysItsNewAncestors(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	const createSecret = "; mkdir -p job/stage/input; printf text > job/stage/input/secret"
	for name, variant := range map[string]struct{ replacement, command, expected string }{
		"public":    {"mkdir -m 755 job" + createSecret, "cat secret", "text"},
		"private":   {"mkdir -m 700 job" + createSecret, "cat secret", "No such file"},
		"listing":   {"mkdir -m 700 job" + createSecret, `sh -c 'echo *'`, "*"},
		"chmod":     {"mkdir job; ls job; chmod 700 job" + createSecret, "cat secret", "No such file"},
		"create":    {"mkdir -m 700 job", "touch intruder", "No such file"},
		"read-only": {"mkdir -m 755 job job/stage", "touch intruder", "Permission denied"},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].RunScript("chmod 777 .")
			f.ImportObject("job/stage/input/scan", "body")
			runLine := startShell(f.Hosts[0], "job/stage/input")
			f.PruneDirectory("job", "stage/input/scan")
			f.Hosts[0].RunScript("umask 022; " + variant.replacement)
			require.Contains(t, runLine("setpriv --reuid 1002 --regid 1002 --clear-groups "+variant.command), variant.expected)
		})
	}
}

func TestPrunedWorkingDirectoryFollowsAncestorsWithInheritedPermissions(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.Hosts[0].RunScript("chmod 755 .")
	f.ImportObject("job/input/first", "body")
	runLine := startShell(f.Hosts[0], "job/input")
	f.PruneDirectory("job", "input/first")
	f.Hosts[0].RunScript("chmod 750 .")
	f.ImportObject("job/input/second", "body")
	require.Equal(t, "body750", runLine("touch third; cat second; stat -c %a .."))
}

func TestSyncExportsTheMarkerOfAnEmptiedDirectory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	f.ImportObject("inbox/job", "body")
	require.NoError(t, f.Hosts[0].Unlink("inbox/job"))
	f.RunTool("sync", f.Directory)
	require.NoError(t, f.CompareBucket(e2e.Tree{"inbox/": ""}))
}

// The walk misses a prefix whose emptied directory is pruned during it. The proxy has that effect without the timing.
func TestSyncImportsKeyThatItsWalkHasMissed(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.WaitForMeasuredFeed()
	f.SetStoreFaults(control.Faults{Feed: control.FeedFaults{Stalled: true}})
	var isWritten atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("prefix") == f.Bucket.Prefix && !query.Has("delimiter") && query.Get("max-keys") != "1" &&
			!isWritten.Swap(true) {
			f.PutObject("spool/job", "body")
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	f.RunTool("sync", f.Directory)
	f.Hosts[0].RequireContent("spool/job", "body")
}

func TestSyncRemovesTheAncestorsOfADeletedKey(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	keys := []string{"closed/2026/01/scan", "closed/2026/02/scan", "closed/2027/01/02/scan"}
	for _, key := range keys {
		f.ImportObject(key, "body")
	}
	for _, key := range keys {
		f.DeleteObject(key)
	}
	f.RunTool("sync", f.Directory)
	require.Empty(t, f.Hosts[0].RunScript("ls"))
}

func TestPrunedDirectoryIsNotFoundOnceAnotherHostHasMissedIt(t *testing.T) {
	t.Parallel()
	for name, isPresent := range map[string]string{
		"listing": `"report" in os.listdir(remote)`, "lookup": `os.path.exists(remote + "report")`,
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.ImportObject("report/part", "body")
			f.DeleteObject("report/part")
			require.NoError(t, f.FindViolation("False", `
while `+isPresent+`:
    os.path.exists(local + "report/part")
    time.sleep(0.02)
print(os.path.isdir(local + "report"))`))
		})
	}
}
